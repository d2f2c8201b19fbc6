"""The manual's links lead somewhere, and the tests that it names exist."""
import re


def prose(page):
    return re.sub(r"^```.*?^```", "", page.read_text(), flags=re.S | re.M)


def anchors(page):
    headings = re.findall(r"^#+ (.*)", prose(page), re.M)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_every_link_leads_to_a_file_and_a_heading(repository):
    pages = [*repository.glob("*.md"), *repository.glob("docs/**/*.md"), repository / "journal/README.md"]
    broken = []
    for page in pages:
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", prose(page)):
            target = page.parent / path if path else page
            if not target.exists() or anchor and anchor not in anchors(target):
                broken.append(f"{page.name}: {path}#{anchor}")
    assert broken == []


def test_every_known_issue_names_tests_that_exist(repository):
    files = [*repository.glob("tests/**/*.py"), *repository.glob("tests/**/*.cpp")]
    sources = "".join(file.read_text() for file in files)
    existing = set(re.findall(r"def (test_\w+)", sources))
    existing |= {".".join(names) for names in re.findall(r"TEST(?:_[FP])?\((\w+),\s*(\w+)\)", sources)}
    named = re.findall(r"`(test_\w+|[A-Z]\w+\.[A-Z]\w+)[`\[]", prose(repository / "docs/known-issues.md"))
    assert named
    assert [name for name in named if name not in existing] == []


def test_the_journals_index_lists_every_entry(repository):
    listed = set(re.findall(r"\]\((.*)\)", prose(repository / "journal/README.md")))
    assert {entry.name for entry in repository.glob("journal/*.md")} - listed == {"README.md"}
