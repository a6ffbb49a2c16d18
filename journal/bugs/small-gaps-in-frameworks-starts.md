# Four small gaps in frameworks' starts and restarts

An independent review of the frameworks left each as a lead.

| how it showed | cause | fix | test |
|---|---|---|---|
| A `Trainer` job could not come back on more ranks | We read a random state that the new ranks never saved | It is read only if it is there | `test_a_job_comes_back_on_more_ranks` |
| With `reload_dataloaders_every_n_epochs=2`, a restart had other bits | Lightning forgets when it last reloaded | The checkpoint says | `test_a_restart_reloads_its_data_when_the_unbroken_job_did` |
| A report-only Lightning job kept every checkpoint that is a folder | We passed on only the removal of files | Folders too | `test_a_report_only_job_deletes_old_checkpoints_that_are_folders` |
| The launcher took the `deepspeed` command's `--local_rank` for the script | That command puts it first | It goes to the script | `tests/torch/test_launch.py` |

**Cost.** One more key in such a Lightning checkpoint.
