// Package differential gives Sluice and one plain PostgreSQL the same seeded
// statements and COPY input, and demands the same answers or a refusal.
//
// Generated statements have one right answer: a LIMIT follows a total order,
// floats add up exactly, and no error depends on the plan. A long run is
//
//	go test ./test/differential -run Statements -statements 1000000 -workers 8 -seed 7 -timeout 0 -v
//	go test ./test/differential -run Migrations -migrations 10000 -seed 7 -timeout 0 -v
package differential
