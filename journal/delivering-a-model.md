# Delivering a model with its certificate

**Problem.** A `clean` copy had no `config.json`, a sharded checkpoint had no safetensors, and a loop of 36 steps that saved every 10 never saved its last. A user compared hashes by hand. The script's own export has no grade, and the [mark of a doubt](bugs/marks-of-exports-go-stale.md) proves nothing by its absence.

**Which checkpoint.** `resume` makes do with an earlier checkpoint, which is right for a restart and wrong for a final model: an old proved copy, or the one before a damaged last, would ship as the result. So `deliver` takes the newest state of any grade, refuses if anything shows a later one, and only then asks for its best copy. A job that stops for a fault also says that it has ended; our first version delivered its rescue checkpoint.

**Where the settings come from.**

| option | outcome |
|---|---|
| Leave them in the proved copy | Not taken. A clean copy holds only what was compared, and older copies and sharded checkpoints would still lack them |
| The original checkpoint, or a later one | Taken first, since it has the tokenizer. `Trainer` may have deleted it |
| A description that rank 0 writes at each start | Taken for the rest. It also has the names of tied weights and of non-persistent buffers, without which a loop's state dict fails a strict load. PEFT needed `auto_mapping` added, or `AutoPeftModel` refused the adapter |

**The checks.** The command's own machine may be faulty. So each file is read back and compared with a second reading of its source, or with the manifest's digest, and its SHA-256 is taken from the bytes that were compared. Then the service is asked again and the checkpoint is hashed whole, and only then is the certificate written and the draft renamed. A kill in mid-copy and a limit on file size each left nothing that passed, and the next delivery took the draft over.

**Not signed.** A run's own service has no key that an outsider could trust. The certificate's digest can be published or signed by whatever a lab already uses. It leaves out the manifest, which has the run's key.

**Switches.** `--accept` is off because every screen misses some errors. `--as-saved` is off because it ships the optimizer too. We did not write converters for ZeRO or Megatron: their own exist, and a wrong copy of one would certify wrong weights.

**The last step's checkpoint.** `finish` writes it, unless the script has changed the weights in a turn that took no step. A proof ends before that turn, would differ, and would withdraw a sound run.
