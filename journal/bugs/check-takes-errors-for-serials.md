# `check` took nvidia-smi's errors for serials

**Who found it.** An independent review of the operator's tools.

**How it showed.** `check spare7 --serials "$(ssh spare7 nvidia-smi -L)"` passed a host whose named GPU could not be listed.

**Cause.** nvidia-smi prints errors on standard output, and each word of such a line counted as a serial.

**Fix.** Words with only spaces between them are serials only if each has a digit. Any other line is refused.

**Test.** `TestSerialsAreNeverProse`.

**Cost.** Serials without digits need commas.
