"""The fixtures of the known issues also serve the tests of those that were mended."""

from known_issues.conftest import _own_folder, bucket, lab

__all__ = ["_own_folder", "bucket", "lab"]
