import java.io.StringReader;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.sql.Statement;
import org.postgresql.PGConnection;
import org.postgresql.util.PGobject;

public final class WithJdbc {
    private static void check(boolean holds, String what) {
        if (!holds) {
            throw new AssertionError(what);
        }
    }

    private static void insert(Connection conn, int from, int to) throws SQLException {
        try (PreparedStatement insert = conn.prepareStatement("insert into items (k, v) values (?, ?)")) {
            for (int k = from; k <= to; k++) {
                insert.setLong(1, k);
                insert.setString(2, "v" + k);
                insert.addBatch();
            }
            check(insert.executeBatch().length == to - from + 1, "batch counts");
        }
    }

    public static void main(String[] args) throws Exception {
        try (Connection conn = DriverManager.getConnection(args[0] + "&reWriteBatchedInserts=true&autosave=always")) {
            conn.setAutoCommit(false);
            insert(conn, 1, 300);
            conn.commit();
        }
        try (Connection conn = DriverManager.getConnection(args[0])) {
            check(conn.isValid(5) && conn.getTransactionIsolation() == Connection.TRANSACTION_REPEATABLE_READ, "the default level");
            insert(conn, 301, 998);
            check(conn.unwrap(PGConnection.class).getCopyAPI().copyIn("copy items (k, v) from stdin", new StringReader("999\tv999\n")) == 1, "copy");

            // The driver looks this type up unasked, which must leave the noted id to the update.
            String noted = conn.unwrap(PGConnection.class).getParameterStatus("sluice.transaction_id");
            try (PreparedStatement update = conn.prepareStatement("update items set v = v where k = 1 and ? is not null")) {
                PGobject address = new PGobject();
                address.setType("macaddr");
                address.setValue("08:00:2b:01:02:03");
                update.setObject(1, address);
                check(conn.isValid(5) && update.executeUpdate() == 1, "an update with a looked-up type");
            }
            ResultSet outcome = conn.createStatement().executeQuery("select sluice.transaction_outcome('" + noted + "')");
            check(outcome.next() && outcome.getString(1).equals("committed"), "the noted id");

            conn.setTransactionIsolation(Connection.TRANSACTION_READ_COMMITTED);
            conn.setAutoCommit(false);
            try (PreparedStatement insert = conn.prepareStatement("insert into items (k, v) values (1000, 'v1000')", Statement.RETURN_GENERATED_KEYS)) {
                insert.executeUpdate();
                ResultSet keys = insert.getGeneratedKeys();
                check(keys.next() && keys.getLong("k") == 1000, "generated keys");
            }
            Savepoint savepoint = conn.setSavepoint();
            try {
                insert(conn, 0, 1);
                check(false, "no error for a duplicate key");
            } catch (SQLException error) {
                check(error.getSQLState().equals("23505"), error.toString());
                conn.rollback(savepoint);
            }
            conn.commit();

            conn.setReadOnly(true);
            try (PreparedStatement select = conn.prepareStatement("select k, v, at from items where k > ? order by k")) {
                select.setFetchSize(64);
                for (int round = 0; round < 7; round++) { // past the point where the driver prepares it and turns to binary
                    select.setInt(1, round);
                    long last = round;
                    for (ResultSet rows = select.executeQuery(); rows.next(); ) {
                        check(rows.getLong(1) == ++last && rows.getTimestamp(3) != null, "row " + last);
                    }
                    check(last == 1000, "rows up to " + last);
                }
            }
            check(conn.getMetaData().getPrimaryKeys(null, "public", "items").next(), "metadata");
            conn.commit();
        }
    }
}
