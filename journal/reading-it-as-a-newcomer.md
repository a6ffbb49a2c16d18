# Reading it as a newcomer

Before the release we read the code afresh, and installed it as an ordinary user with no Go and no caches.

## The layout

The worker library had grown to 25 flat modules. Nothing but a table in the architecture said which of them
PyTorch jobs use, and the shared ones leaned on the exact job's: `Crew` held a `Job`, so the PyTorch audit gave it
`cast(Job, None)`, and it imported the exact job's `saving` as `reporting`.

| option | outcome |
|---|---|
| Folders by stage: step, inquest, storage | Not built. Each would have mixed shared code with the exact job's, which was the confusion |
| `exact/` beside `torch/`, with the same file names, and the shared protocol above them | **Kept** (a6b4344, 78e5d75). The cast is gone, and the public imports did not change |
| Packages for the drill's cluster, jobs and events | Not built. They reach into each other's state, which would all have to be exported. Its files are named after the three instead (7d96e11) |

`deadcode` and vulture found nothing to remove. Two words were mended: the node that judges was the `owner`
in the server and the leader elsewhere, and "settle" meant three things in the library. Hosts that do no arithmetic were
"synthetic" or "generated"; they are now synthetic, as in a scenario.

## The installation

`make demo` took 76 s from the clone, and `make test` 11 minutes on 8 busy cores. Both passed without root, as did the
three nodes by hand, with and without TLS, and the kernels' tests when Zig had built them. The documents tripped where the code did not:
one told the reader to install a package that is in no registry, and the examples did not say where to run.

A test now holds the documents' links, make targets, paths and flags against the tree. It found none broken.

One test failed by chance, and it was the system's fault: see [the storm](raising-the-load.md#5-a-storm).
