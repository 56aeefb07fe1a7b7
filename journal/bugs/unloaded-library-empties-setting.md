# A call carried an extension's setting as empty

**Found by** `TestScripts`, once checks of settings had begun to load extensions' libraries on some backends.

**How it showed.** With `pg_trgm` installed, an insert whose trigger called the gateway got 22023 for `pg_trgm.similarity_threshold`.

**Cause.** A call carries the settings that any function may change. A backend that has not loaded the library gives such a setting as empty, which a backend that has loaded it rejects.

**Fix.** A step takes the empty value of a library's setting for its default.

**Test.** `TestScripts/temporary_in_code`, after `TestScripts/state`, in `test/sql`.
