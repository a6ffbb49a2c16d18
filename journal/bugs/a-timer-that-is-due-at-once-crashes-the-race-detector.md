# A timer that was due at once crashed the race detector

**How it showed.** The tests of the storage sweep passed in CI, and then crashed as the new tests were repeated. Run 30 times over, they crashed in all of 36 tries.

**Cause.** A sweep's first rest is 0. Under `synctest`, Go 1.26 runs such a timer's function within `AfterFunc`, and the race detector crashed there when many goroutines did so together. The service itself uses neither.

**Fix.** A rest lasts a millisecond at least. **Tests.** `internal/server/looks_test.go`.
