site_name: Ranvier
site_description: A simulator for very large spiking networks, on one machine or many
strict: true
use_directory_urls: false

theme:
  name: material
  font: false
  palette: { primary: white, accent: blue }
  features: [content.code.copy, navigation.sections, navigation.footer]

extra_css: [style.css]

validation:
  anchors: warn

hooks: [tools/docs/docs_links.py]

markdown_extensions:
  - tables
  - pymdownx.highlight
  - pymdownx.superfences
  - toc: { permalink: true, toc_depth: 3 }

plugins:
  - search
  # The order of the pages is in docs/.nav.yml.
  - awesome-nav
  - mkdocstrings:
      handlers:
        python:
          paths: [python]
          options:
            allow_inspection: false
            docstring_section_style: list
            filters: ["!^_", "!^to_tree$", "!^key$"]
            heading_level: 3
            line_length: 80
            members_order: source
            merge_init_into_class: true
            separate_signature: true
            show_root_full_path: false
            show_root_heading: true
            show_signature_annotations: true
            show_source: false
