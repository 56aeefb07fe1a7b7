-- Gateways and nodes name a locked table by its OID on shard 0. Only its description ties that to another shard's.
-- Under an old snapshot the descriptions are as old as the names in pg_class, so a later renaming does no harm.

-- This backend's locks on users' relations, with PostgreSQL's numbers for their modes. It shows what pg_locks does.
CREATE FUNCTION sluice.table_locks() RETURNS TABLE (common oid, strength integer) LANGUAGE plpgsql :PRIVILEGED SET enable_seqscan = off AS $$
BEGIN
  RETURN QUERY SELECT substr(key, 2)::oid, array_position('{AccessShare, RowShare, RowExclusive, ShareUpdateExclusive, Share, ShareRowExclusive, Exclusive, AccessExclusive}', left(mode, -4))
    FROM pg_lock_status(), LATERAL (
      SELECT (SELECT key FROM sluice.objects WHERE key LIKE 'r%' AND description ->> 'Name' = relname::text COLLATE "default"
          AND description ->> 'Schema' = (SELECT nspname::text COLLATE "default" FROM pg_namespace WHERE oid = relnamespace) LIMIT 1)
        FROM pg_class WHERE oid = relation AND relkind IN ('r', 'p', 'v', 'm', 'f') OFFSET 0) AS described
    WHERE pid = sluice.backend_pid() AND locktype = 'relation' AND relation >= 16384 AND key IS NOT NULL;
END $$;

-- The OIDs by which gateways' claims may know a locked relation: its own and its ancestors'. It is null if it has just been renamed,
-- and empty if it has been dropped or is newer than the snapshot. A relation that no claim names gets a number that stands for it on this shard.
CREATE FUNCTION sluice.claimed_as(relation oid) RETURNS bytea LANGUAGE plpgsql STABLE STRICT :PRIVILEGED :BY_INDEX AS $$
DECLARE
  claimed bytea;
  private CONSTANT bytea := int4send(relation::integer # (1 << 31));
BEGIN
  SELECT CASE WHEN relkind NOT IN ('r', 'p', 'v', 'm', 'f') OR relnamespace = 'sluice'::regnamespace THEN private END INTO claimed FROM pg_class WHERE oid = relation;
  IF claimed IS NOT NULL OR NOT FOUND THEN
    RETURN coalesce(claimed, '');
  END IF;
  WITH RECURSIVE tree (member) AS (SELECT relation UNION SELECT inhparent FROM pg_inherits JOIN tree ON inhrelid = member)
  SELECT CASE WHEN every(key IS NOT NULL) THEN string_agg(oidsend(substr(key, 2)::oid), '') END INTO claimed FROM tree, LATERAL (
    SELECT (SELECT (SELECT key FROM sluice.objects WHERE key LIKE 'r%' AND description ->> 'Name' = relname::text COLLATE "default"
        AND description ->> 'Schema' = (SELECT nspname::text COLLATE "default" FROM pg_namespace WHERE oid = relnamespace) LIMIT 1)
      FROM pg_class WHERE oid = member) AS key OFFSET 0) AS described;
  IF claimed IS NULL AND NOT EXISTS (SELECT FROM pg_inherits WHERE inhrelid = relation)
    AND EXISTS (SELECT FROM pg_attribute WHERE attrelid = relation AND attnum = -1 AND sluice.is_own(tableoid, ctid, xmin)) THEN
    RETURN private; -- it is new
  END IF;
  RETURN claimed;
END $$;

-- Locks those of the relations that are tables, and still exist. Code can lock a view only together with its tables.
CREATE FUNCTION sluice.lock_common(relations oid[], mode text) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  wanted record;
BEGIN
  FOR wanted IN SELECT c.oid::regclass::text AS name FROM unnest(relations) AS common JOIN sluice.objects ON key = 'r' || common
    JOIN pg_namespace n ON nspname = (description ->> 'Schema')::name JOIN pg_class c ON (relname, relnamespace) = ((description ->> 'Name')::name, n.oid)
    WHERE relkind IN ('r', 'p')
  LOOP
    CONTINUE WHEN wanted.name ~ '^[0-9]+$';
    EXECUTE format('LOCK ONLY %s IN %s MODE', wanted.name, mode);
  END LOOP;
END $$;

-- Takes the locks that code has taken against readers on another shard.
CREATE FUNCTION sluice.spread_locks(relations oid[], token bytea) RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
BEGIN
  PERFORM sluice.authorize(token);
  PERFORM sluice.lock_common(relations, 'ACCESS EXCLUSIVE');
END $$;

-- Takes the locks that a transaction's reads have let go of, before it commits. It does not wait for long,
-- since the transaction may be prepared on another shard, where the locker then waits for it.
-- With passes_ddl it leaves out, and returns, the tables that a change of the schema is keeping readers from.
CREATE FUNCTION sluice.relock(relations text, passes_ddl boolean, token bytea) RETURNS TABLE (common oid, strength integer)
  LANGUAGE plpgsql :PRIVILEGED SET lock_timeout = '1s' AS $$
DECLARE
  wanted oid[] := string_to_array(relations, ' ');
BEGIN
  PERFORM sluice.authorize(token);
  IF passes_ddl THEN
    FOR common, strength IN
      WITH locks AS (SELECT * FROM pg_lock_status() WHERE locktype = 'relation'),
        ddl AS (SELECT virtualtransaction FROM locks WHERE relation = 'sluice.schema_version'::regclass AND mode = 'RowExclusiveLock'),
        altered AS (SELECT relation FROM locks WHERE mode = 'AccessExclusiveLock' GROUP BY relation
          HAVING bool_or(virtualtransaction IN (TABLE ddl)) AND bool_and(virtualtransaction IN (TABLE ddl) OR NOT granted))
      SELECT one, 1 FROM unnest(wanted) AS one JOIN sluice.objects ON key = 'r' || one
        JOIN pg_class c ON c.oid IN (TABLE altered) AND relname = (description ->> 'Name')::name
        JOIN pg_namespace n ON n.oid = relnamespace AND nspname = (description ->> 'Schema')::name
    LOOP
      wanted := array_remove(wanted, common);
      RETURN NEXT;
    END LOOP;
  END IF;
  PERFORM sluice.lock_common(wanted, 'ACCESS SHARE');
EXCEPTION WHEN lock_not_available OR undefined_table THEN
  RAISE serialization_failure USING MESSAGE = 'a table that the transaction has read is locked by another';
END $$;

-- Follows each LOCK and TRUNCATE in code, since the gateway must announce a strong lock even if a handler gives it up. It gives true.
-- The node knows its notices by the spelling of its name.
CREATE FUNCTION sluice.tell_strong_locks() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET quote_all_identifiers = off AS $$
BEGIN
  RAISE INFO '%', array_to_string(ARRAY(SELECT concat(common, ':', strength) FROM sluice.table_locks() WHERE strength > 4), ' ') USING ERRCODE = 'SL0CK';
  RETURN true;
END $$;

-- Tells the node of the locks that a handler may give up before they are listed, as sluice.tell_lock does. It gives true.
-- Such code runs only on shard 0, and weak locks go by the relation's own OID there.
CREATE FUNCTION sluice.tell_table_locks() RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp AS $$
BEGIN
  RAISE INFO 'locked %', array_to_string(ARRAY(SELECT concat(mode, ':', encode(nullif(sluice.claimed_as(relation), '') || oidsend(relation), 'hex')) FROM pg_lock_status()
    WHERE pid = sluice.backend_pid() AND relation >= 16384 AND mode <> 'AccessShareLock'
      AND (SELECT relpersistence = 't' FROM pg_class WHERE oid = relation) IS NOT TRUE), ' ') USING ERRCODE = 'SL0CK';
  RETURN sluice.tell_strong_locks();
END $$;

-- Comes before a dynamic statement that may not be an ordinary one, and reports whether sluice.tell_table_locks must follow it.
-- A block with a handler could give up any lock unseen. So it gets a first notice without a second, and counts as locking everything.
CREATE FUNCTION sluice.begin_command(command text) RETURNS boolean LANGUAGE plpgsql SET search_path = pg_catalog, pg_temp SET standard_conforming_strings = on AS $$
DECLARE
  -- What is left without comments, strings and quoted names.
  bare CONSTANT text COLLATE "C" := regexp_replace(command COLLATE "C", $r$--[^\n]*|/\*(?:[^*]|\*+[^*/])*\*+/|\me'(?:[^'\\]|\\.|'')*'|'[^']*'|"[^"]*"$r$, ' ', 'gi');
  is_block CONSTANT boolean := bare ~* '(^|;)\s*do\M';
  spelled CONSTANT text COLLATE "C" := CASE WHEN is_block THEN command ELSE bare END;
  start CONSTANT text := CASE WHEN is_block THEN '(;|\m(begin|then|else|loop))\s*\m' ELSE '(^|;)\s*' END;
BEGIN
  IF spelled ~* (start || '(notify|listen|unlisten)\M(?!\s*[:=.[])') THEN
    PERFORM sluice.refuse('stored code cannot run NOTIFY or LISTEN through EXECUTE', 'Call pg_notify, and send LISTEN from the client.');
  ELSIF spelled ~* (start || '(prepare|deallocate)\M(?!\s*[:=.[])') THEN
    PERFORM sluice.refuse('stored code cannot change the session''s prepared statements', 'Send that statement from the client.');
  ELSIF is_block AND spelled ~* '\mexception\s+when\M' THEN
    RAISE INFO 'locking' USING ERRCODE = 'SL0CK';
  END IF;
  IF command COLLATE "C" ~* '(^|[;\n]|[*]/|\mdo\M.*)\s*\m(lock|truncate)\M' THEN
    RAISE INFO 'locking' USING ERRCODE = 'SL0CK';
    RETURN true;
  END IF;
  RETURN false;
END $$;

-- A text can hide its PREPARE from that, as in a further EXECUTE. So the node calls this after the transaction. Its own statements do not come from SQL.
CREATE FUNCTION sluice.forget_prepared() RETURNS void LANGUAGE plpgsql :PRIVILEGED AS $$
DECLARE
  prepared text;
BEGIN
  FOR prepared IN SELECT name FROM pg_prepared_statement() WHERE from_sql LOOP
    EXECUTE format('DEALLOCATE %I', prepared);
  END LOOP;
END $$;
