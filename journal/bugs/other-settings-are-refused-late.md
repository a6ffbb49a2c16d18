# A verifier with other settings was refused only once a step differed

**How it showed.** A run had changed its clipping at a restart. Its verifier ran every step up to there before it said what to verify first. One with too small a `max_steps` ran to its end.

**Found by** reading the rule for other arguments against its design.

**Cause.** Settings were compared only to explain a difference.

**Fix.** They are compared before the first step, for the first start on the proof's way, and each later one that had another command line. These mismatches are refused at once:

| what | when |
|---|---|
| a framework's options, such as batch size, accumulation, clipping, seed and precision | always |
| a stock scheduler's settings, its total among them | always |
| an optimizer's settings | if the proof loads no checkpoint, which would replace them |
| `max_steps` | if the script would end before the target |

At first every later start counted. An independent review showed that this hid a fault if the script itself changes a setting at the step of a restart (`test_a_setting_that_the_script_changes_where_it_restarted_excuses_no_fault`).

**Rejected.** To refuse the others as well: a length or keyword that the script's own schedule may read, and a word of the command line. Only their effect shows whether they matter. A run that is extended in a constant part of its schedule is proved as it is, and a verifier should turn off its loggers. They are refused as before, by a difference that they would cause.

**Test.** `test_settings_that_matter_are_refused_before_any_step` and `test_arguments_that_matter_get_a_refusal_and_others_a_proof`.

**Cost.** A run that changed such a setting without any effect, as a limit for clipping that no gradient reached, is now proved in two parts.
