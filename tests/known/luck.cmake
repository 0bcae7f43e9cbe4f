# Simulated calls that sit on their limits, so that a change of timing decides afresh whether they pass: see
# journal/bug-lucky-runs.md and journal/bug-phone-without-guardians.md. They may miss, but never play a frame wrongly.
function(known_lucky_test name test)
  known_bug(${name} sometimes "(?s)^(?!.*promise [12]).*FAILED"
    $<TARGET_FILE:test_sim> --gtest_also_run_disabled_tests --gtest_filter=${test})
endfunction()

known_lucky_test(late-encoder Rates.DISABLED_AnEncoderThatIsLate*)
known_lucky_test(shallow-cut Rates.DISABLED_WithNoCapsEachNode*)
known_lucky_test(shallow-cut-for-loss Shortage.DISABLED_TheRateAnswersExtraLoss*)
known_lucky_test(forging-gateway Forgery.DISABLED_AGatewayThatAlters*)
known_lucky_test(phone-without-guardians Guardians.DISABLED_AreKeptWhileRelaysTurnSlow*)
known_lucky_test(three-swallowers Cheats.DISABLED_ThoseWhoAnswerEverything*)
known_lucky_test(uneven-shortage Rates.DISABLED_AnUntoldShortageIsShared*)
known_bug(parity-fills-downlink sometimes "(?s)^(?!.*promise [124]).*played only 97"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/overload/parity-fills-downlink.toml --threads 1)
