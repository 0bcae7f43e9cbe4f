known_bug(older-build-by-link always "counts a late ballot" python3 -B tests/known/older_build.py)
