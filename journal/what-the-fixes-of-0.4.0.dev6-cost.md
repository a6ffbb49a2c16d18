# What the fixes of 0.4.0.dev6 cost

A checkpoint has one more tally and one more read of the feedback, and `state_dict()` walks the model's modules. That walk comes in every step if `extra` holds a module. The leader confirms its lead before it sends feedback.

We timed 25607662 and dc98f894 by turns, three times each, on 8 cores of a Xeon whose other cores were busy. The commands are [as for 0.4.0.dev4](what-the-fixes-of-0.4.0.dev4-cost.md). The figures are the time that the audit adds, in percent.

| job | 25607662 | dc98f894 |
|---|---|---|
| Stand-in, width 512 | 35.7, 40.4, 38.5 | 16.0, 46.0, 47.6 |
| Stand-in, width 2,048 | 4.1, 9.3, 3.7 | 5.0, 7.5, 4.4 |
| Llama, width 256 | 45.4, 39.5, 49.5 | 51.1, 45.1, 62.9 |
| Llama, width 1,024 | 29.1, 30.0, 36.7 | 28.6, 38.7, 35.6 |
| Llama, width 256, with other jobs on its cores | 22.8, 10.4, 33.3 | 34.7, 12.0, 52.8 |
| Llama, width 1,024, partly so | 31.9, 20.5, 9.5 | 33.0, 27.4, 15.1 |

The Llama's old figures leave out samples, which are worth about one point. The small Llama was slower in all six rounds, by 6 to 13 points when it had its cores. We have not traced that to a fix, or to this release. The other rows are within the noise.

Not timed: a job with a module in `extra`, and the confirmation of the lead by itself.
