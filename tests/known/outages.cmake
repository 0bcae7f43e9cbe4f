known_bug(outages/starved-bucket sometimes "(?s)^(?!.*BROKEN promise [124]).*starved pair[^\n]* one-0 began"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/outages/starved-bucket.toml --threads 1)
known_bug(outages/bucket-stays-short sometimes "(?s)^(?!.*BROKEN promise [123]).*over cap: at 5"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/outages/bucket-stays-short.toml --threads 1)
known_bug(outages/bucket-long-dip sometimes "(?s)^(?!.*(BROKEN promise [12]|over cap)).*MISSED rate_kbps"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/outages/bucket-long-dip.toml --threads 1)
# Only phones may miss. Whoever else does has been slow to get in.
known_bug(outages/thin-host sometimes "(?s)^(?!.*BROKEN promise [124])(?!.* s, (host|seen|plain|thin)[^ ]* began).*starved pair[^\n]* phone-"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/outages/thin-host.toml --seed 3 --threads 1)

# See journal/bug-phone-without-guardians.md. The second is the audit, and runs only with TIDEMESH_QUIET_CORES=1, as in limits.cmake.
# Its other two verdicts are those that broke in the same run.
known_bug(phone-without-guardians sometimes "(?s)^(?!.*before any fault)(?!.*Which is: [0-9][0-9][0-9][0-9][0-9]).*lost its guardians"
  $<TARGET_FILE:test_sim> --gtest_also_run_disabled_tests --gtest_filter=Guardians.DISABLED_AreKeptWhileRelaysTurnSlowAndQuickAgain)
known_bug(phone-without-mixes sometimes "(?s)^(?!.*(BROKEN|UNTESTED) +(?!mixes|recovery|full-rate)[a-z]).*BROKEN +(mixes|recovery|full-rate)"
  sh -c "test -n \"$TIDEMESH_QUIET_CORES\" && exec python3 -B audit/audit.py --program \"$0\" || exit 77" $<TARGET_FILE:tidemesh>)
