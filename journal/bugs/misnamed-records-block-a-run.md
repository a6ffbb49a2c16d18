# Records under a wrong host name blocked a run for good

**How it showed.** Under TLS one start said `h0.cluster` for `h0`. With the names mended, still nothing was graded.

**Found by** an independent review of full spools and TLS.

**Cause.** The service refuses a whole call for one such record, and the oldest reports went first.

**Fix.** A call has the records of one name. Those of refused names wait two seconds longer, take turns, and stay in the spool, since it may be the credential that is wrong.

**Test.** `TestRecordsUnderAWrongHostNameBlockNoOthersAndAreKept` in `internal/agent`

**Cost.** `agent.error` stays until a person removes those records.
