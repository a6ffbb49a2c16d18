# An agent forgot the named chips

**How it showed.** A job was restarted with the service's nodes in another order. Its feedback named nobody from then on, so a start without the service trained on a named chip.

**Found by** an independent review that checked a record of clients' requests.

**Cause.** The request carried the list's version from before the agent chose the service anew. The service left the list out, and the agent took that for an empty one.

**Fix.** The version is put in after that choice.

**Test.** `TestNamedChipsOutlastAnotherSpellingOfTheService` in `internal/agent`

**Cost.** None.
