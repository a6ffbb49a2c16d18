# Probes got a healthy chip named more often

**How it showed.** In `bench/links.py`, a network that damages one message in 100,000 steps got a healthy chip named in 1.0% of jobs on four hosts. Without [probes](random-message-faults-miss-the-deadline.md) it was 0.2%.

**Cause.** Probes give a network four times the chances to strike a suspect's links, and naming still took only three faults. So rare a fault hardly ever shows elsewhere meanwhile.

**Fix.** Once a probe has been damaged, the workers call witnesses only at the chip's fifth fault. A faulty chip soon has two more, and a network that rare does not. They keep several records of a link, since a job of four hosts has only three.
Five is the least that undoes the harm. These are the shares of jobs on four hosts:

| | no probes | three faults | four | five |
|---|---|---|---|---|
| a healthy chip is named, if the network errs once in 100,000 steps (10,000 jobs) | 0.22% | 0.99% | 0.41% | 0.25% |
| the same, once in 20,000 (2,000 jobs) | 17% | 13% | 8% | 4% |
| a chip that errs once in 5,000 is named within 20,000 (3,000 jobs) | 78% | 97% | 96% | 94% |

With 100,000 jobs, the first row has 0.22% without probes and 0.18% with five faults. [What is left](faulty-switch-gets-a-healthy-chip-named.md) is a network whose faults all strike one chip.

**Test.** `test_probes_that_draw_a_networks_faults_to_one_chip_get_it_named_no_sooner` in `tests/exact/test_links.py`. Three tests of probes now give their chip five faults, and expect what they did.

**Cost.** Of chips that damage one message in 5,000 steps at random, 7% are named late, where it was 3%, and 24% without probes. Three faults still name a chip if no probe was damaged, but [otherwise that promise is broken](three-damaged-messages-name-nobody-after-a-probe.md). A job that stops at each fault may need more restarts before the chip is named.

**Closed** by [Name only what replays prove](../name-only-what-replays-prove.md). Damaged messages now make a lone suspect, and name nobody.
