import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.sql.Statement;
import org.postgresql.PGConnection;

/** Pays before and after a change of the table, and prints the id that it noted for the last payment. */
public final class Resend {
    private static void pay(Connection conn, int key) throws SQLException {
        try (PreparedStatement insert = conn.prepareStatement("INSERT INTO payments (k) VALUES (?)", Statement.RETURN_GENERATED_KEYS)) {
            insert.setInt(1, key);
            insert.executeUpdate();
        }
    }

    public static void main(String[] args) throws SQLException {
        try (Connection conn = DriverManager.getConnection(args[0])) {
            for (int i = 0; i < 6; i++) { // until the driver has it prepared on the server
                pay(conn, 1);
            }
            conn.createStatement().execute("ALTER TABLE payments ADD COLUMN by_jdbc int");
            String noted = conn.unwrap(PGConnection.class).getParameterStatus("sluice.transaction_id");
            pay(conn, 7);
            System.out.println(noted);
        }
    }
}
