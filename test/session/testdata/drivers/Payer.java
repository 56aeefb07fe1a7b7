import java.net.SocketTimeoutException;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Scanner;
import org.postgresql.PGConnection;

/** A payer for TestFiveDriversPayExactlyOnce, whose file describes the commands. */
public final class Payer {
    private static void insert(Connection conn, int key) throws SQLException {
        try (PreparedStatement insert = conn.prepareStatement("INSERT INTO payments (k) VALUES (?)", Statement.RETURN_GENERATED_KEYS)) {
            insert.setInt(1, key);
            insert.executeUpdate();
        }
    }

    private static String run(Connection conn, String[] words) throws SQLException {
        conn.setAutoCommit(!words[0].equals("block"));
        if (words[0].equals("ask")) {
            try (PreparedStatement lookup = conn.prepareStatement("SELECT sluice.transaction_outcome(?)")) {
                lookup.setString(1, words[1]);
                ResultSet row = lookup.executeQuery();
                row.next();
                return row.getString(1);
            }
        }
        conn.setNetworkTimeout(Runnable::run, 1000 * Integer.parseInt(words[2]));
        insert(conn, Integer.parseInt(words[1]));
        if (words[0].equals("block")) {
            insert(conn, -Integer.parseInt(words[1]));
            conn.commit();
        }
        conn.setNetworkTimeout(Runnable::run, 0);
        return "ok";
    }

    public static void main(String[] args) throws SQLException {
        Connection conn = null;
        for (Scanner input = new Scanner(System.in); input.hasNextLine(); ) {
            String[] words = input.nextLine().split(" ");
            String noted = "-";
            String answer;
            try {
                if (conn == null) {
                    conn = DriverManager.getConnection(args[0]);
                    if (!args[1].equals("greeted")) {
                        try (var first = conn.createStatement()) {
                            first.execute("SELECT 1"); // the first id comes with the first answer
                        }
                    }
                }
                noted = conn.unwrap(PGConnection.class).getParameterStatus("sluice.transaction_id");
                answer = run(conn, words);
            } catch (SQLException error) {
                answer = error.getCause() instanceof SocketTimeoutException ? "deadline" : error.getSQLState();
                if (conn != null) {
                    conn.abort(Runnable::run);
                }
                conn = null;
            }
            System.out.println(noted + " " + answer);
        }
    }
}
