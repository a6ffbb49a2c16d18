# A checksum on every call

**The problem.** At 9d861bf a call had a CRC for each record in it, and nothing else. An independent review flipped a bit in the run's name, and the service
rejected an intact record, which the agent then set aside for good. Answers had no cover at all: one bit turns `held` into `settled`, or changes a resume point.
TCP's checksum does not help when the sender's or the receiver's own hardware does the damage, and those are the machines that we look for.

| option | why not, or why |
|---|---|
| A checksum field in each message | It leaves out refusals, the method's name and `/ledger/`, and each new message must remember it |
| TLS always, with a throwaway certificate | It covers every byte. But curl and older releases need plain HTTP on the same port, so a client must fall back, and damage can make it do so |
| gzip's own CRC | It comes at the end of the body, so it is no use to a stream, and it leaves out the status |
| **A header for the request, and frames for the answer** | One handler and one transport, which know nothing of the messages. Chosen |

We built only the last. Four things were not obvious:

- **A flip can remove the header** by changing its name, and the peer then looks like an older release. So each message has two marks, and either turns the check on.
- **Headers change answers.** A damaged `Connect-Timeout-Ms` is `invalid_argument`, which no client repeats. So the sum covers it.
- **Many flips never reach the check,** as they make the message invalid HTTP. So a call is repeated on any failure that is not the service's own answer.
- **Frames hide `Content-Length`,** by which a node noticed a short copy of a peer's disk. So a body that falls short gets no last frame.

The CRC of each record stays, for calls that have 0.2 at one end. The feedback file got one too.

**The tests** (`damage_test.go`) put a proxy between real processes. One flips each bit of an answered call, a refused call and a stream in turn, in both directions.
The other damages a quarter of all submissions, between agent and follower and between follower and leader. Both fail at 9d861bf.
A few flips lengthen a message, so that one end waits for bytes that never come. The caller's deadline ends those, or another node answers first.

**Not covered:** raft's messages, whose client is etcd's own, and the browser's calls. TLS covers both.

**Later: refuse what cannot be checked.** A plain client's damaged call was served as it arrived. Without TLS, a call from another machine now needs a checksum. Probes and metrics need none, since they are asked again within seconds.
We first counted only loopback as local. But a node that listens on one address cannot be reached there, so even a tunnel was refused. A call from the very address that it was sent to is local too.
