import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import org.postgresql.PGConnection;

/**
 * Moves money between two accounts exactly once, whatever fails.
 *
 * <pre>java -cp postgresql.jar Transfer.java JDBC_URL FROM TO AMOUNT</pre>
 */
public final class Transfer {
    interface Work {
        void run(Connection conn) throws SQLException;
    }

    private static final int MAX_TRIES = 30;

    private final String url;
    private Connection conn;

    private Transfer(String url) {
        this.url = url;
    }

    /** Returns a live connection. With several hosts in the URL, any gateway will do. */
    private Connection connect() throws SQLException {
        if (conn == null || conn.isClosed()) {
            Connection fresh = DriverManager.getConnection(url);
            // The first answer brings the id. This one does so through a pooler too, whatever its greeting said.
            try (Statement renew = fresh.createStatement()) {
                renew.execute("START TRANSACTION; ROLLBACK");
            } catch (SQLException lost) {
                fresh.close();
                throw lost;
            }
            conn = fresh;
        }
        return conn;
    }

    /** Runs work until it has committed once, and returns the transaction's id. */
    private String transact(Work work) throws SQLException, InterruptedException {
        SQLException last = null;
        for (int attempt = 0; attempt < MAX_TRIES; attempt++) {
            pause(attempt);
            String id = null;
            try {
                // The id is known before anything is sent, so no failure can hide it.
                id = connect().unwrap(PGConnection.class).getParameterStatus("sluice.transaction_id");
                conn.setAutoCommit(false);
                work.run(conn);
                conn.commit();
                return id;
            } catch (SQLException error) {
                last = error;
                String state = String.valueOf(error.getSQLState());
                if (id == null) {
                    continue;
                } else if (state.equals("40001") || state.equals("53300")) { // nothing was committed
                    rollBack();
                } else if (!state.equals("08007") && !conn.isClosed()) {
                    rollBack();
                    throw error;
                } else if (committed(id)) {
                    return id;
                }
            } catch (RuntimeException deadline) {
                if (id != null) {
                    conn.close(); // the id may be unused, and must not pass to the next request
                }
                throw deadline;
            }
        }
        throw last;
    }

    private void rollBack() throws SQLException {
        try {
            conn.rollback();
        } catch (SQLException lost) {
            conn.close();
        }
    }

    /** Asks what became of a transaction. Once the answer is no, it can never commit. */
    private boolean committed(String id) throws SQLException, InterruptedException {
        for (int attempt = 0; attempt < MAX_TRIES; attempt++) {
            pause(attempt);
            try (PreparedStatement lookup = connect().prepareStatement("SELECT sluice.transaction_outcome(?)")) {
                conn.setAutoCommit(true);
                lookup.setString(1, id);
                ResultSet row = lookup.executeQuery();
                row.next();
                if (row.getString(1).equals("expired")) {
                    break;
                }
                return row.getString(1).equals("committed");
            } catch (SQLException notYet) {
                continue;
            }
        }
        throw new SQLException("the outcome of transaction " + id + " is unknown", "08007");
    }

    private static void pause(int attempt) throws InterruptedException {
        Thread.sleep((long) (Math.random() * attempt * attempt * 5));
    }

    private static void update(Connection conn, String sql, long account, long amount) throws SQLException {
        try (PreparedStatement update = conn.prepareStatement(sql)) {
            update.setLong(1, amount);
            update.setLong(2, account);
            update.executeUpdate();
        }
    }

    public static void main(String[] args) throws SQLException, InterruptedException {
        long amount = Long.parseLong(args[3]);
        String id = new Transfer(args[0]).transact(conn -> {
            update(conn, "UPDATE accounts SET balance = balance - ? WHERE id = ?", Long.parseLong(args[1]), amount);
            update(conn, "UPDATE accounts SET balance = balance + ? WHERE id = ?", Long.parseLong(args[2]), amount);
        });
        System.out.println("committed " + id);
    }
}
