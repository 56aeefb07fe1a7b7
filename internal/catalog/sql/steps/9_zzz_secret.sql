-- See pg_sluice.seal.
CREATE TABLE sluice.secret AS SELECT uuid_send(gen_random_uuid()) AS bytes;
