"""Follows weights from one run to the next, so that they keep their grade.

1. weights.py: what a job inherits with another run's weights. loaders.py notes where they are from.
2. exports.py links a final model to its run, and bare_files.py one that the script saves itself.
   doubtful_exports.py marks them while their steps are in doubt.
3. description.py keeps what a loadable model needs besides its tensors.
"""
