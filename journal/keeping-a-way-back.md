# Keeping a way back

**The problem.** `make check-promises SEED=740913` broke promise 118. A chip erred unseen in step 11, and was named in step 19. The job saved every four steps.
It trained on to step 36 while the spares looked back. By then only the checkpoint of step 0 was left from before the error, and `supervise` exited with 1.

| cause | rule |
|---|---|
| Ages counted from the newest checkpoint, so step 8 was let go during the look back | While a doubt is open, they also count from each chip's first known error, and from its last step in doubt |
| Step 0 was the first checkpoint of every long block, so the first save, step 4, was let go | Step 0 takes no part. An error then has a pinned checkpoint before it, or came before any save |
| Withdrawn checkpoints had no pins, though replays may give them back | They are thinned like the others, while the job goes on from them |
| A lost checkpoint still stood for its block | The next one is pinned too. The lost one keeps its pin, since its storage may come back |

| option | why not |
|---|---|
| Delete nothing while a doubt is open | A doubt that a person accepts never ends, and the disk would fill. What is saved after the chip has left is no way back |
| Remember the pins when a doubt opens | A new leader would have to learn them. The step numbers give the same set, as nothing is wanted again once it has been let go |
| Let `supervise` begin at step 0 if the earlier saves are gone | Storage that is away looks the same, and a run would be discarded without a person's word |

**The cost** is disk: the first save, and up to 11 more checkpoints for each chip in doubt, for a job that saves every 100 steps. They go when the doubt ends, or after 50,000 steps, which no log reaches.

## Two more ways that `supervise` lost its way back

| case | before | now |
|---|---|---|
| A sample finds an error in an update, and withdraws the steps since the last sample | Replays could not clear the newest checkpoint, so none was tried, and it stopped | It looks back first, and goes on from the newest that is cleared. It does not train meanwhile, since it cannot tell whether replays will suffice for that one |
| The error came before the first save, and torchrun later restarts the workers | `from-scratch` was still in their environment, so they began at step 0 again | The order lists the attempts that it gives up, and lapses once a later one has saved |
