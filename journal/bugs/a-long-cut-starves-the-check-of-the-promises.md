# A long cut starved the check of the promises

**How it showed.** With the seed 82188, on a busy machine, `every_disk_goes_back` found a node that did not serve within 90 s. Its leader's writes timed out for minutes, though nothing was being done to that cluster.

**Cause.** It lay in the check, whose one process is the proxy between the nodes of every cluster. `restart_while_cut_off` had cut another cluster for four minutes. Each connection across a cut is held by a thread, which woke 20 times a second, and nodes keep opening new ones. A shorter cut left over 1,000 threads. The median answer of the other services rose from 0.03 s to 14 s, and was 0.4 s as soon as the cut had healed. The stuck cluster recovered within seconds of that.

**Fix.** Those threads sleep until the cut heals. No limit has changed.

**Two more.** Checkpoints were read among the same threads, and each took up to 14 s. Another process now reads them. And if every chosen story had a service of its own, the shared one was blamed for giving no answers, though it had no job to be asked about.
