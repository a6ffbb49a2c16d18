# A thousand restarts put a sound run in doubt

**How it showed.** A repaired chip joined a run, which restarted 1,060 times. Nearly all its checkpoints then became doubtful.

**Found by** an independent review of the service.

**Cause.** Past 1,024 launches, or 524,288 listed chips, the oldest launches were joined, with the earliest time. That put the chip before its repair. A job of 16,384 chips got there in 32 restarts.

**Fix.** The judge keeps, for each chip, the rows of launches that had it. That grows only with the chips that change.

**Test.** `TestOnlyTheLaunchesWithAFaultyChipAreInDoubtAmongThousands`, in a random order. The test of the old bound now tries the new one.

**Cost.** About 100 bytes for each chip, once, in place of 16 for each chip and launch. Launches are joined past 16,384, and a chip's rows past 64.

**Mended later.** Past 524,288 different chips [the oldest were forgotten](a-run-forgets-its-oldest-chips.md).
