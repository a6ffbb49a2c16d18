"""What a job keeps of its past steps, so that other chips can check them later.

1. step_log.py: each rank's claim for every step. packs.py compresses old ones.
2. proof_folder.py: where a proof of those steps is written. private_files.py keeps a verifier from
   writing anywhere else.
3. replay_log.py: each recent step's weights and batches, so that one rank can be replayed alone.
   update_log.py adds each update. log_choice.py decides whether it is on. log_writer.py writes it,
   in the format of log_files.py. blocks.py has ranks share those files. log_reader.py reads them.
"""
