known_bug(older-build-by-link always "counts a late ballot" python3 -B tests/known/older_build.py)
known_cpp_bug(long-old-call meeting AnOldCall NorIfItLastedSevenHours)
