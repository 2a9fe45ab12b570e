# The Go client ignored a program's own resolver

Found by a tester of the fix.

**How it showed.** A program that set `net.DefaultResolver` in `main` reached no validator.

**Cause.** The fix for dead name servers took the resolver when its package started.

**Fix.** It is read at each look-up.

**Test.** `TestAProgramsOwnResolverIsAsked`.
