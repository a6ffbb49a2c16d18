# Keeping a remote verifier's shell from the run's files

**The problem.** `verify` runs the job's own command, and that may begin with `rm -rf $OUT` or `cp defaults.json $OUT`. The command's private view does not cross `srun`.
A `.pth` file [puts each Python there into a view](bugs/a-remote-verifier-writes-before-its-import.md), but a shell loads nothing of ours, and so changed certified checkpoints.

**Two options.**

1. *A preloaded library.* `verify` names `libview.so` in `LD_PRELOAD`. Any dynamically linked program that starts outside a view then starts again inside one.
2. *Hard links.* `verify` links each certified file into a hidden folder, and afterwards links back what is missing or replaced. The trial was `cp -al` before the command and `cp -alf` after it.

Each command ran once, as root, in a process that had only the variables. No second machine was used.

| the remote shell runs | library | links |
|---|---|---|
| `rm FILE` | kept | kept |
| `mv new FILE` | kept | kept |
| `echo new > FILE` | kept | **lost** |
| `cp new FILE` | kept | **lost** |
| `tar -x --overwrite` | kept | **lost** |
| `rm -r` of the step logs | kept | **lost**: no certificate lists them |
| `rm -r` of all in the run's folder | kept | **lost**: the step logs |
| `rm -r` of all in the folder above, hidden names too | kept | **lost**: the links go with it |
| any of these, if `LD_PRELOAD` is not passed on | **lost** | as above |

A link is the same file, so it does nothing against a write in place, which is how `cp`, `>` and `torch.save` write. Taking away the write permission stops neither root, nor the owner's `chmod`,
and would stop the live job's own saves under a name that it uses again. Real copies would do, but at 70 billion parameters each checkpoint is about a terabyte.

Links have three more troubles, which were reasoned and not run:

- *The live job's retention.* It deletes checkpoints during a proof, and so do a framework's and the operator. Those deletions look just like the shell's. Putting all back undoes retention and fills the disk. Putting back only
  what the service pins saves no more than the newest few, and until the proof ends, a restart finds them gone.
- *A killed `verify`.* Nobody puts anything back, and the links hold the space of every checkpoint that is pruned later. The next command, or the job, would need a recovery step. The library leaves nothing behind.
- *No place is out of reach.* Links must be on the run's file system, where the same user's shell can delete them. Object stores have none at all.

**The choice** is the library. It has about 60 lines and keeps no state. The first program on each machine starts 0.09 to 0.12 s later. After that, 500 programs took 0.72 to 0.84 s in the view, and 0.50 to 0.59 s without (three rounds, on a loaded machine).

**What failed on the way.** The first version called `setenv`. Bash defines its own, which does not touch the process's environment before `main`. So under Bash the mark that ends the recursion was lost, and the shell
came up only by way of a second Python. The library now reads and passes the environment by itself. That version also relied on the `.pth` file being read: a Python without the package would have run the shell outside any view.
It now runs the module by name, and such a Python fails.

**What is left.** A program that does not get `LD_PRELOAD`, as behind `ssh`, or that cannot load it: a static one, or one in a container without the library. Its write and the owner's own are the same call by the same user.
Links would have saved two of the eight cases there, which does not pay for a second mechanism with state of its own. `tests/torch/test_remote_shells.py` has the expected failure.

## What the view holds, in 0.4.0

`verify` starts `COMMAND` in a mount namespace where everything is read-only but the proof's own folder and the spools (`REPLAYAUDIT_SPOOL` or the default, and the run's), which must not hold the run. The run's, output, working, home and temporary folders,
and PyTorch's and Hugging Face's caches, get an overlay in memory, so writes there succeed and are lost; one with a mount beneath it stays read-only. Without root, a write beneath a folder of another user or group fails unless that is above one of these, or among the first 1,000 in one that is another's too. That view does not cross `srun`, `ssh` or a container's daemon,
so a Python that has this package enters one of its own as it starts. Pass `REPLAYAUDIT_VERIFY` and `REPLAYAUDIT_RESUME` on to the workers. One that gets only the first is in a view from its import of `replayaudit.torch`, and one that gets only the second exits.
A shell or any other dynamically linked program enters one too, if it also gets `LD_PRELOAD` and `_REPLAYAUDIT_PYTHON`. `srun` passes all four by default.
