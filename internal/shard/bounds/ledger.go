// Package bounds knows, from the WAL, the least that each of PostgreSQL's pages must hold. It does no I/O.
package bounds
