-- What the first split's transaction does to stored code: privileged functions, each with its arguments.
CREATE TABLE sluice.first_split (remakings jsonb NOT NULL);
