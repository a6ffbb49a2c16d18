"""MkDocs hooks that build the site from the repository as it is laid out.

Pages link to each other and to source files by relative paths, so that they also read well in a
checkout. The site therefore mirrors the repository's root, and not just docs/. Each source file
or folder that a page links to becomes a page too, so that no link needs the network.
"""

import os
import re
from pathlib import Path

from mkdocs.structure.files import File, Files, InclusionLevel

ROOT = Path(__file__).parents[1]
PAGES = ["*.md", "docs/*.md", "journal/**/*.md", "tests/**/*.md"]
PAGES += ["examples/README.md", "proto/README.md", "scenarios/README.md"]
PICTURES = ["docs/*.png", "docs/*.svg"]
#: The path in a relative Markdown link.
LINK = re.compile(r"(?<=\]\()(?!\w+:)[^)#\s]+")


def matching(patterns):
    return sorted(path for pattern in patterns for path in ROOT.glob(pattern))


def on_config(config):
    for folder in ("journal", "journal/bugs"):
        entries = dict.fromkeys(LINK.findall((ROOT / folder / "README.md").read_text()))
        names = ["README.md", *(name for name in entries if "/" not in name)]
        config.nav[-1]["Journal"] += [f"{folder}/{name}" for name in names]


def on_files(files, config):
    own = matching(PAGES + PICTURES)
    site = Files([file for file in files if file.src_dir != config.docs_dir])  # the theme's
    for path in own:
        name = str(path.relative_to(ROOT))
        site.append(File(name, str(ROOT), config.site_dir, config.use_directory_urls))

    sources = set()
    for page in matching(PAGES):

        def redirect(link, page=page):
            target = (page.parent / link[0]).resolve()
            if target in own or not target.exists():  # MkDocs reports one that is missing
                return link[0]
            sources.add(target)
            return os.path.relpath(ROOT / source_page(target), page.parent)

        file = site.get_file_from_path(str(page.relative_to(ROOT)))
        file.content_string = LINK.sub(redirect, page.read_text())

    for source in sources:
        page = File(source_page(source), None, config.site_dir, config.use_directory_urls)
        page.content_string, page.inclusion = listing(source), InclusionLevel.NOT_IN_NAV
        site.append(page)
    return site


def source_page(path):
    return f"source/{path.relative_to(ROOT)}.md"


def listing(path):
    """A page that shows a file's text, or the names in a folder."""
    if path.is_dir():
        text = "\n".join(sorted(each.name for each in path.glob("[!_.]*")))
    else:
        text = path.read_text()
    heading = f"---\nsearch: {{ exclude: true }}\n---\n# {path.relative_to(ROOT)}"
    return f"{heading}\n\n``````{path.suffix.lstrip('.')}\n{text}\n``````\n"
