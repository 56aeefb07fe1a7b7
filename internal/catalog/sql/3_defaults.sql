-- The gateway spells out the defaults of shard keys and reference tables. PostgreSQL would then check that the caller may use
-- the schemas that they name, as it does not for a stored default. So one that calls a function of another schema than
-- its table's gets a stand-in: a function in schema sluice, whose one argument has that stored default as its own.

CREATE FUNCTION sluice.may_fill(target oid) RETURNS boolean LANGUAGE sql STABLE
  RETURN has_any_column_privilege(target, 'INSERT, UPDATE');

CREATE FUNCTION sluice.stand_in(value integer DEFAULT 0) RETURNS integer LANGUAGE sql AS 'SELECT $1';

CREATE FUNCTION sluice.stand_in_name(target oid, field name) RETURNS name LANGUAGE sql STABLE
  RETURN 'default_' || md5(format('%s.%I', (pg_identify_object('pg_class'::regclass, target, 0)).identity, field));

-- They are written straight to pg_proc, so that they keep nothing from being dropped.
CREATE FUNCTION pg_sluice.make_stand_ins(touched oid[], written regclass[]) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
  d record;
  copy pg_proc;
BEGIN
  IF NOT written && '{pg_attrdef, pg_attribute, pg_class, pg_seclabel, pg_proc, pg_namespace}' THEN
    RETURN;
  END IF;
  -- A function or schema that moves takes no lock on the tables whose defaults call it.
  IF NOT EXISTS (SELECT FROM pg_proc WHERE proname >= 'default_' AND proname < 'default`' AND pronamespace = 'sluice'::regnamespace)
    AND NOT (0 = ANY (touched) AND written && '{pg_proc, pg_namespace}')
    AND NOT EXISTS (SELECT FROM pg_attrdef a WHERE adrelid = ANY (touched) AND EXISTS (
      SELECT FROM pg_depend WHERE classid = 'pg_attrdef'::regclass AND objid = a.oid AND refclassid = 'pg_proc'::regclass
        AND (SELECT pronamespace::regnamespace::text NOT IN ('pg_catalog', 'public', 'sluice') FROM pg_proc WHERE oid = refobjid) OFFSET 0))
  THEN
    RETURN;
  END IF;
  FOR d IN
    WITH wanted AS (
      SELECT DISTINCT sluice.stand_in_name(adrelid, attname) AS name, atttypid AS type, '(' || adbin::text || ')' AS tree,
        format('SELECT CASE WHEN sluice.may_fill(%s) THEN $1 END', adrelid) AS body
      FROM pg_attrdef a JOIN sluice.labels l ON l.objoid = adrelid AND l.classoid = 'pg_class'::regclass AND l.objsubid IN (0, adnum)
      JOIN pg_depend ON classid = 'pg_attrdef'::regclass AND objid = a.oid AND refclassid = 'pg_proc'::regclass
      JOIN pg_proc p ON p.oid = refobjid JOIN pg_class c ON c.oid = adrelid
      JOIN pg_attribute ON (attrelid, attnum) = (adrelid, adnum) AND attgenerated = ''
      WHERE pronamespace <> relnamespace AND pronamespace IN (SELECT oid FROM sluice.user_schemas WHERE nspname <> 'public')
    ), present AS (
      SELECT oid, proname AS name, prorettype AS type, proargdefaults::text AS tree, prosrc AS body FROM pg_proc
      WHERE proname >= 'default_' AND proname < 'default`' AND pronamespace = 'sluice'::regnamespace
    )
    SELECT *, wanted.name IS NULL AS unwanted FROM wanted FULL JOIN present USING (name, type, tree, body)
    WHERE wanted.name IS NULL OR oid IS NULL ORDER BY unwanted DESC
  LOOP
    IF d.unwanted THEN
      DELETE FROM pg_proc WHERE oid = d.oid;
      DELETE FROM pg_depend WHERE (classid, objid) = ('pg_proc'::regclass, d.oid);
      CONTINUE;
    END IF;
    SELECT * INTO copy FROM pg_proc WHERE oid = 'sluice.stand_in'::regproc;
    copy.oid := pg_nextoid('pg_proc', 'oid', 'pg_proc_oid_index');
    copy.proname := d.name;
    copy.prorettype := d.type;
    copy.proargtypes := d.type::text;
    copy.proargdefaults := sluice.node_tree(textout(d.tree));
    copy.prosrc := d.body;
    INSERT INTO pg_proc SELECT copy.*;
    -- pg_dump leaves out the members of an extension.
    INSERT INTO pg_depend SELECT 'pg_proc'::regclass, copy.oid, 0, 'pg_extension'::regclass, oid, 0, 'e' FROM pg_extension WHERE extname = 'plpgsql';
  END LOOP;
END $$;
