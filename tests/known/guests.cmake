known_bug(firefox-guest-by-name always "Firefox does not get in by the name"
  sh -c "unshare -rm mount --bind /etc/hosts /etc/hosts || exit 77
    exec unshare -rm sh -c 'mount --bind web/test/guest_names.hosts /etc/hosts && web/isolated test/guest_names.test.ts'")
set_tests_properties(known.firefox-guest-by-name PROPERTIES FIXTURES_REQUIRED npm PROCESSORS 2)
