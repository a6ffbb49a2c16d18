# The prolog ran a systemd file as a script

**How it showed.** A `;` comment in the environment file drained healthy hosts. A space after a comma in the list of nodes let a named host pass.

**Found by** an independent review of the operator's tools.

**Cause.** The prolog gave the file to `eval`, but its format is systemd's.

**Fix.** It reads assignments as text, with comments, continued lines and a pair of quotes. It does not read escapes, or a quote over several lines. `export` and a comment after a value, which a shell took, still work.

**Test.** `TestThePrologReadsItsFileAsSystemdDoes`.

**Cost.** `$NAME` in the file is not expanded, as under systemd.
