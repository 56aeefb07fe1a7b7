-- The roles that have ever had LOGIN, and so may have sessions. Those that have lost it are barred.
CREATE TABLE sluice.role_logins (role oid PRIMARY KEY, barred boolean NOT NULL);
