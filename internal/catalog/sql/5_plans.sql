-- The bytes that this backend's kept plans take, those of stored code included.
CREATE FUNCTION sluice.plan_memory() RETURNS bigint LANGUAGE sql :PRIVILEGED AS $$
  SELECT coalesce(sum(total_bytes), 0)::bigint FROM pg_backend_memory_contexts WHERE name ^@ 'CachedPlan'
$$;
