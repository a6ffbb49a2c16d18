"""What a job writes to disk: evidence for the service, and checkpoints.

1. spool.py: the queue on each host's own disk, from which an agent sends evidence to the service.
2. folder/: the run's shared folder, including which old checkpoints to delete.
3. checkpoint.py: the manifest of every checkpoint, and the files of an exact job's.
4. files.py and formats.py: atomic writes, and the version numbers of these formats.
5. notes.py: the thread that writes small files, so that no step waits for them.
6. questions.py: runs the commands that ask the service.
"""
