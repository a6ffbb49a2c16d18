# Release 0.2: readable and installable by a stranger

An independent review of 8223030 found that the README never said "silent data corruption", and reached "never run on CUDA" at line 70.
The wheel was tagged `linux_x86_64`, which PyPI refuses, and installed a top-level `standin`. Nobody could see a chip named in a script of their own.

## The README

It had become a lab notebook: one cell of its table held a dozen figures. It now has four rows, and each says what it ran on and whether the model was real.
The real models come first, though their figures are the worse ones. The rest moved to [the results](../docs/results.md) and [the limits](../docs/limits.md).

`tests/documents/test_walkthroughs.py` runs the commands and the snippet of the README and the tutorial as they are printed, and compares the verdict's first line.
Only the two lines that install are left out. We ran those by hand in a fresh clone: 2.5 minutes on 8 busy cores, and 5.9 GB.

## A fault in your own script

`REPLAYAUDIT_HOST='h{rank}'` already let ranks pose as hosts. But the only way to inject a fault into a framework's script was a helper in our tests.

| option | outcome |
|---|---|
| A variable such as `REPLAYAUDIT_INJECT`, read by the library | Not built. The product would import the injector, and a stray variable could corrupt a real run |
| A recipe: flip a bit in a hook of your own | Not built. What a script does to its tensors is part of the job, and the audit rightly accepts it |
| A second launcher in the stand-in's package | **Kept:** `replayaudit.standin.rehearse`. It puts the existing injector beneath any audit that the script starts, so it serves `Trainer` and a loop of your own |

A rehearsal names a *healthy* chip on purpose, and a GPU is known by its UUID under any host name. In a real ledger that verdict would have the
machine drained. So a rehearsal ignores `REPLAYAUDIT_SERVICE`, runs its own service, and refuses a folder that is in use.

It flips the top bit of a float32's mantissa in one product, which is large enough for the screen. It shows the path from a fault to a verdict, and
says nothing about how many faults are caught (`docs/screen.md` at 9d861bf).

We then tried scripts that were not written for it: a BERT classifier with evaluation, and GPT-2 in bfloat16 with recomputation, without checkpoints, and without `use_cpu`.
The first three had their chip named. The last was refused with advice about pipeline stages. Without a GPU, `Trainer` under `torchrun` starts no DDP unless it is told to
use the CPU, so each rank trained its own model. Our example sets `use_cpu`, which had hidden that. The adapter now says what is wrong, and the rehearsal sets the variable itself.

## The site

The pages link to source files by relative paths, which suits a checkout. A site generator expects one folder of pages.

| option | outcome |
|---|---|
| Rewrite those links to a hosted repository | Not built. There is no public address yet, and such links cannot be checked offline |
| Move or copy every page into `docs/` | Not built. It breaks the links in a checkout, or doubles the pages |
| MkDocs, with a hook that mirrors the repository's root, and makes a page of each linked source file | **Kept.** It builds in 4 s, and `--strict` checks every link and anchor |

The API reference is read from the sources without importing them, so the site needs no PyTorch. The first strict build found a docstring with an argument that had been renamed.
The one diagram is Mermaid, whose script a browser fetches; offline it shows as text.

## The wheel

Zig's C compiler, from PyPI, links against glibc 2.17 with no container, and `auditwheel` then grants the tag. The Go binary is static. The kernels are plain
libraries that `cffi` loads, so one wheel of 20 MB serves every Python. It is built from the sdist, which proves that complete.

**The first wheel was right, and slow.** Under Zig, `__builtin_cpu_supports` compiles and always says no. The exact kernels had met that before, and had a comment about it.
The fingerprint kernel was written later, and fell back to plain C. No test could see it, since all paths give the same bits.

| one fingerprint of 1 MiB in cache, best of 300, on one core of a busy Xeon with AVX-512 | GB/s |
|---|---|
| Zig, with the builtin | 21 |
| Zig, with `cpu.h` | 34 |
| GCC, with `cpu.h` | 36 |

Both now ask through one header, `cpu.h`, in which the builtin is a compile error. The tests of the exact kernels, the products and the checker pass with the wheel's libraries.
The project's other timings are of GCC's builds, and **the wheel's other kernels have not been timed.**

Not done: the wheel is built only for the machine's own architecture, and has been tried only on x86-64, with Python 3.11 and Debian 12's glibc. Nothing has been uploaded
to PyPI, where the README's relative links would not work until the repository has an address.
