# The documentation site: `make docs`. Paths are from the repository's root; see docs/site_hooks.py.
site_name: replayaudit
site_description: Detects silent data corruption in distributed training, and names the faulty machine
site_dir: build/site
use_directory_urls: false  # so that the pages open straight from the disk
hooks: [docs/site_hooks.py]

nav:
  - Start:
      - Overview: README.md
      - Tutorial: docs/tutorial.md
      - docs/concepts.md
  - Audit:
      - Trainer and other frameworks: docs/frameworks.md
      - Your own PyTorch loop: docs/pytorch.md
      - A trainer without PyTorch: docs/integration.md
      - docs/checkpoints.md
      - docs/verify.md
      - docs/delivery.md
      - examples/README.md
  - Operate:
      - docs/operations.md
      - docs/recovery.md
      - docs/looking-back.md
      - docs/replay-log.md
      - docs/runbook.md
      - docs/security.md
  - Reference:
      - docs/api.md
      - docs/python-api.md
      - docs/screen.md
      - docs/budget.md
      - docs/protocol.md
      - docs/drills.md
  - Results and limits:
      - docs/results.md
      - docs/faults.md
      - docs/limits.md
      - docs/known-issues.md
      - tests/promises.md
      - tests/adversarial/promises.md
  - Project:
      - CHANGELOG.md
      - CONTRIBUTING.md
      - SECURITY.md
      - tests/README.md
      - scenarios/README.md
      - proto/README.md
      - tests/folders/README.md
  - Journal: []  # its entries, in the order in which its indexes list them

validation:
  omitted_files: warn
  absolute_links: warn
  unrecognized_links: warn
  anchors: warn

theme:
  name: material
  font: false  # fetch none
  features: [navigation.tabs, navigation.footer, content.code.copy]
  palette:
    - { media: "(prefers-color-scheme: light)", scheme: default }
    - { media: "(prefers-color-scheme: dark)", scheme: slate }

markdown_extensions:
  - toc:
      permalink: true
      slugify: !!python/object/apply:pymdownx.slugs.slugify { kwds: { case: lower } }  # as GitHub does
  - pymdownx.superfences:
      custom_fences:
        - { name: mermaid, class: mermaid, format: !!python/name:pymdownx.superfences.fence_code_format "" }

plugins:
  - search
  - mkdocstrings:
      handlers:
        python:
          paths: [python]
          options:
            extensions: [griffe_sphinx]  # reads the `#:` comments of settings
            heading_level: 3
            members_order: source
            filters: ["!^_"]
            merge_init_into_class: true
            separate_signature: true
            show_root_heading: true
            show_signature_annotations: true
            show_source: false
