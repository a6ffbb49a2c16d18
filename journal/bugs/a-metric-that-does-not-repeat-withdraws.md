# A monitored metric that does not repeat withdrew a healthy run

**How it showed.** A `Trainer` or Lightning job ranked its checkpoints by a metric that differs from run to run, as a time does. Every step of a proof matched, and it withdrew them all. It was [a known cost](clean-copy-has-unproved-scores.md).

**Cause.** Any other score in the checkpoint counted as a chip's error.

**Fix.** If only the scores differ (the best metric, early stopping's or a plateau scheduler's state, or a ranking), `verify` runs the proof once more. If the verifier repeats its own scores it withdraws, as before. Otherwise it refuses, and withdraws nothing. Any other difference withdraws at once.

**Test.** `test_a_score_withdraws_only_if_the_verifier_repeats_its_own`.

**Cost.** A wrong score is withdrawn one proof later. No weight depends on it, since all steps have matched.

**What is left.** Such a run is refused and not proved, since a clean copy would hold a score that nothing proves. An independent review found that a subclass of `EarlyStopping` and an idle plateau scheduler still withdrew; both now count. A metric that changes a learning rate, or that a script keeps in its own state, still withdraws: the audit cannot tell it from the rest of that state.

So does a score with few values that two tries share by chance. More tries would only make that rarer. To try twice after every difference would mend the other two, but would delay each real withdrawal by a whole proof. Neither was tried. All three are expected failures in `tests/frameworks/test_unrepeatable_scores.py`.
