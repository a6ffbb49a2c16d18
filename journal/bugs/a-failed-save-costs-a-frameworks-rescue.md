# A framework's failed save cost the rescue that followed

**How it showed.** In an independent review one rank's upload of TorchTitan's step 3 failed in the background, and a chip erred in step 5. The chip was named, but the job died of the upload's error, and had no checkpoint.

**Cause.** TorchTitan raises a background save's error at its next save, which was the rescue, or as it closes. Two more of the kind came to light: a rescue's own error hid the stop, and a step whose save had only begun counted as saved, so it got no rescue if that save failed.

**Fix.** The adapter waits for the last save itself, and leaves its error to the read-back. A rescue that `torch.distributed.checkpoint` fails to write is tainted, and the stop goes on. An alarm waits for the last step's save, and saves that step again in a new attempt if it has failed.

**Left.** Any other error in a framework's rescue still ends the job as that error, since the other ranks may not know of it.
