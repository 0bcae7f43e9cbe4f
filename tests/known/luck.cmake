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

# These three may miss only by little: promise 3 with 96% or more, and the second also by a spread of under 1.3.
set(only_a_near_miss "(?s)^(?!.*(promise [124]|wrong_or_late|played only ([0-8]?[0-9]|9[0-5])[.])).*played only 9")
set(disabled $<TARGET_FILE:test_sim> --gtest_also_run_disabled_tests)
known_bug(three-swallowers sometimes ${only_a_near_miss} ${disabled} --gtest_filter=Cheats.DISABLED_ThoseWhoAnswerEverything*)
known_bug(uneven-shortage sometimes
  "(?s)^(?!.*(promise [124]|only ([0-8]?[0-9]|9[0-5])[.]|Value of: meeting.targets|actual: (1[.][3-9]|[2-9]))).*(spread.*actual: 1[.]2|promise 3)"
  ${disabled} --gtest_filter=Rates.DISABLED_AnUntoldShortageIsShared*)
known_bug(parity-fills-downlink sometimes ${only_a_near_miss}
  $<TARGET_FILE:tidemesh-lab> sim scenarios/overload/parity-fills-downlink.toml --threads 1)

# Each of these fails on some timings, and may do so only in its own way: see journal/bug-three-unlucky-calls.md.
function(known_unlucky_call name scenario symptom)
  known_bug(${name} sometimes "(?s)^(?!.*(promise [123]|over cap)).*${symptom}"
    $<TARGET_FILE:tidemesh-lab> sim scenarios/${scenario}.toml --threads 1)
endfunction()
known_unlucky_call(half-lost limits/half-lost "MISSED rate_kbps from 10 to 26 s was 3")
known_unlucky_call(one-near-anchor nasty/one-near-anchor "MISSED served_pairs from 15 to 30 s was 0[.]9[5-7]")
known_unlucky_call(bucket-relapse outages/bucket-relapse "MISSED rate_kbps from 36 to 61 s was 1[5-9]")

# These fail on about one timing in six, each by one narrow miss: see journal/bug-seven-unlucky-timings.md.
function(known_near_miss name miss)
  known_bug(${name} sometimes "(?s)^(?!.*(promise [12]|over cap|MISSED|promise [34](?!${miss}))).*promise [34]${miss}" ${ARGN})
endfunction()
set(simulate $<TARGET_FILE:tidemesh-lab> sim --threads 1)
known_near_miss(cameras-together ", starved pair[^%]*only 97" ${simulate} scenarios/quick/cameras-together.toml)
known_bug(chaos-9 sometimes "(?s)promise 4, unsteady rate.* 0 could have been late, 0 broke promise 1 or 2, 0 crashed"
  $<TARGET_FILE:tidemesh-lab> chaos --seed 9 --count 1 --out ${CMAKE_CURRENT_BINARY_DIR}/chaos-9)
