# Where the time goes at 4,096 ranks

## The question

One machine has no network, no shared storage to queue at, and room for about 128 ranks. With 4,096 PyTorch ranks on 512 separate hosts,
how far is each phase of an audited job from the hardware's limit, and do the ranks compute, send, write or wait meanwhile?
A smaller run, on 64 hosts, rehearses it and compares the code with dd73e34e, which connects every pair of ranks.
