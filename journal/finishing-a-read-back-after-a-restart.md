# Finishing a read-back after a restart

## The problem

A Megatron script finalizes an asynchronous save, deletes the one before, and is killed. The new files
were whole but had no manifest, so the run had nothing to resume from. DeepSpeed's and Megatron's
synchronous saves avoided that only by stalling for the read-back.

| option | outcome |
|---|---|
| Have the finalizing call wait for the read-back | Not built. It gives an asynchronous save the stall that it was meant to avoid |
| Hook the script's deletions, or keep hard links | Not built. Neither covers `rm` in another process on a store |
| Load the unread save, and compare the state with the step log | Not built. It misses all that is outside the state's fingerprint, such as a data loader, and fails on other ranks |
| **Keep the expected fingerprints in the run's folder, and let the restart read back** | Chosen. The restart sends the report that the job would have sent, so the service judges it as usual |

## What keeps it sound

- Rank 0 lists the files only once all ranks have finished writing. Without that list a save does not
  count, since its tensors can be whole while Megatron's `metadata.json` is missing.
- Only the last start's saves count, and only under the same run, kind of service, and one host or several.
- A restart reports no failure, since a crash can cut a file short.
- It also compares pickled objects, which otherwise only their own process does. One that loads
  differently elsewhere costs that save.

## The stall of synchronous saves

With this, those need not wait. But a script that renames each save would then fail every read-back,
and be stopped after five. So a job's first save waits, and each later one waits unless the one before
was left in its place. A script that copies a save must wait for its manifest.

A wrong guess: that the newest unread save is enough. Lightning writes one step under two names, and
the first may be the one that it ranks as best. All are now finished.
