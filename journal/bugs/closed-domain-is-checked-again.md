# A domain from a closed schema is checked again when it is gathered

It is what remains of [gathered-values-recheck-domains](gathered-values-recheck-domains.md), and was found while fixing [a refusal that its fix caused](view-over-private-schema-is-refused.md). It is open.

## How it shows

A role without `USAGE` on a domain's schema gathers a row type that holds the domain, or stores a gathered value in a column of it. The check runs as that role, and a stored value that breaks a `NOT VALID` check gives 23514. PostgreSQL runs no check.

## Cause

To give a value its domain unchecked, a step names the domain. This role may not, so the value is read from its text.

## What was weighed

Refusing broke statements that work unless a check fails. A parameter that is typed by its id needs no name, and could be the sample for `sluice.relabel`. But steps have no such parameters, and it was not built.

## Test

`TestDomainsOfAClosedSchema` in `test/schema`, marked as a known bug.
