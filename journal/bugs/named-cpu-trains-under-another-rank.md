# A named CPU trains again under another rank

**How it showed.** An independent review of the clients restarted a job without `LOCAL_RANK`, as under srun, with its hosts in another order. The named host was let in.

**Cause.** `this_chip` then makes a CPU's serial from the global rank.

**Fix.** A named CPU counts as part of any job on its host's CPUs, whatever their ranks. To number them by their place on the host would have changed the serials that stored verdicts have, and let named chips in after an upgrade.

**Test.** `tests/torch/test_other_clusters.py::test_a_named_cpu_is_refused_under_another_rank`

**Cost.** A host with a named CPU cannot train on CPUs with fewer ranks either. Nothing ever tied a rank to a core.
