"""`replayaudit estimate`: predicts what the audit would cost a large job, without its hardware.

job.py runs one rank of a Llama through the real audit, on the pretend GPU of device.py, which
counts kernels and bytes. __main__.py turns those counts into times.
"""
