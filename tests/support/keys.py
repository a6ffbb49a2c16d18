import hashlib


def fix_key(folder, seed):
    """A run draws its samples from a random key in its folder. This one makes them repeatable."""
    folder.mkdir(parents=True, exist_ok=True)
    (folder / "key").write_bytes(hashlib.sha256(str(seed).encode()).digest()[:16])
