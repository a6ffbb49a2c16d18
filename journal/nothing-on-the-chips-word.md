# Nothing in the log may rest on the chip's word

Independent reviews got a look back to clear a chip that had erred. Two of their ways lay in what was logged. A third find crashed every replayer.

## A wrong cast

FSDP2 casts float32 weights to bfloat16 for a step. The log cast them again on the same chip, so a fault that repeats gave the log the same wrong weight, and the replay matched.

| option | why |
|---|---|
| Log the float32 weights | No. They take 19 bits a step, against 3 |
| Cast a second time with integers, on the chip, and compare | No. It takes five more passes, and float16 would need rules of its own |
| **Copy the uncast weights, and cast them with NumPy on the log's thread** | Chosen. Beside a GPU that is another processor. It doubles the copy, to a predicted 3 ms of a 6 s step |

A wrong cast now shows as a gathered shard that differs from the replay's. The other ranks computed with it too, so no control matches, and the doubt stays.

## A gradient that only one rank uses

What DDP does after its last sum was left to the replicas' vote on the update. With a sharded optimizer only the owner updates, and the others take its result.
Looking for `ZeroRedundancyOptimizer` would miss every optimizer that shares out its own work, as distributed Muon does. So each rank logs a fingerprint of its summed gradients, and a step matches only if a replica logged the same.
It costs one more pass over the gradients that have replicas, which the forecast counts.

## The set-up's collectives

One `broadcast_object_list` of a seed gave a replayer `None`.

| option | why |
|---|---|
| Override c10d's operators from the import on | No. The audit's own overrides would chain to kernels that are later removed |
| Wrap the functions of `torch.distributed` | No. It misses a name that was imported earlier, and Dynamo knows those functions by identity |
| **Wrap the methods of `ProcessGroup` until the first micro-batch** | Chosen. It misses only calls from C++ or functional collectives, and it leaves out those that do not block |

Matching calls by their order fails, since a resumed job loads a checkpoint and a replayer does not. So a result is filed under the script's line that asked for it.
Where all ranks get the same result, a replayer compares the chip's with another rank's first.
