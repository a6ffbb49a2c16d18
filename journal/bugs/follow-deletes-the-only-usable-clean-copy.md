# `verify --follow` deleted the only usable clean copy

**How it showed.** The newest copy had rotted. The follower kept it, deleted the good one before it, and never proved anything again.

**Cause.** Pruning and a proof's start went by a mark in the copy.

**Fix.** Both go by the service's certificates with intact files. The command lists those in the proof's folder.

**Test.** `TestADamagedCopyIsNeitherAStartNorOneOfThoseKept` in `internal/proof`.

**Cost.** `verify` needs an answer that is up to date before it starts.
