# A job that had ended was shown as silent

**How it showed.** Now and then, a new test's job of two hosts never ended, and one agent kept its last report for ever.

**Cause.** A record that skips an attempt counts only once a second host has reached it. The first host's last report was settled meanwhile, and never counted.

**Fix.** Such a report is held, so its agent sends it again.

**Test.** `TestALastReportThatComesAheadOfTheOtherHostsIsNotLost` in `internal/server`.

**Cost.** None.
