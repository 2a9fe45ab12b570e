# No client could be generated from the gateway's description

**Found by.** A tester of f2e4e660. b4049aa6 had it too.

**How it showed.** oapi-codegen 2.9.0 stopped with "unexpected reference depth", and once that was mended, with a duplicate type `Receipt`.

**Cause.** Thirteen references named single properties of other schemas, and a parameter and a schema had one name. OpenAPI allows both, but
a generator makes one type of each component.

**Fix.** Those properties are written out, and the parameter's component has another name. No request or answer has changed. The client that
oapi-codegen then makes compiles and passes `go vet`. No other generator was tried.

**Test.** `TestTheDescriptionSuitsGenerators` checks both rules, and does not run a generator.
