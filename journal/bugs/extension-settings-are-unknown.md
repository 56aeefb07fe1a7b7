# An extension's settings were unknown

**Found by** a model trying other systems' bug reports.

**How it showed.** `SET pg_trgm.similarity_threshold = 60` succeeded and had no effect. `ALTER ROLE ... SET` of a valid value got 42501.

**Cause.** A backend knows such a setting only once it has loaded the library, and the gateway took every name with a dot for an application's own.

**Fix.** `sluice.library_settings` loads the installed extensions' libraries, and lists their settings. A gateway asks for that once for each version of the schema, and checks those settings as it does PostgreSQL's. `ALTER ROLE` and `ALTER DATABASE` load the libraries first.

**Cost.** A cluster without extensions asks nothing. A bad value now fails in a session that has not used the extension too, where PostgreSQL would warn later.

**Test.** `TestAnExtensionsSettingsAreKnownOnEveryBackend` in `test/schema`.
