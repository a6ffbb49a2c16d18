# A script's own pruning deleted the last good checkpoint

**Found by** an independent review of the manual's limits. Under DeepSpeed, Megatron-Core and Accelerate, a script that keeps only its newest save left nothing to go back to.

**Cause.** Only the frameworks' own deletions were followed.

**Fix.** `shutil.rmtree` leaves a numbered save that the audit still needs, and notes it in the run's folder. A later pruning deletes it, also after a restart.

Hard links would survive any way of deleting. They were not built: each would need a certificate of its own, the service would offer the link in place of the script's path, and some storage has none.

The first form of this fix spared any name with a digit, each time. An independent review hung a script that prunes with `while`, and broke one that copies a save to `gpt2-best`. So only a name of a series that the job saves in is spared, and a second request within one step is obeyed.

**Tests.** `test_a_script_that_insists_or_wants_the_name_back_has_its_folder_deleted`, `test_a_scripts_own_pruning_spares_a_save_until_it_is_no_longer_needed`.

**Cost.** Such a script keeps as many saves as `Trainer` does.

**Left.** Another program's `rm`, a script that insists, and a save whose name is of no series.
