# Calls that sit on their limits, so that any change to the nodes decides afresh whether they pass: see journal/bug-lucky-runs.md.

set(sim $<TARGET_FILE:tidemesh-lab> sim --threads 1)

# These miss as they stand.
known_bug(quick/many-bottlenecks sometimes
  "(?s)^(?!.*BROKEN promise [124])(?!.*only [0-8]?[0-9]\\.)(?!.*MISSED (?!settle_s[^\n]* was [0-9][.,])).*(BROKEN promise 3|MISSED settle_s)"
  ${sim} scenarios/quick/many-bottlenecks.toml)
known_bug(quick/gallery sometimes "(?s)^(?!.*BROKEN)(?!.*MISSED (?!download_kbps[^\n]* was 33[0-4])).*MISSED download_kbps"
  ${sim} scenarios/quick/gallery.toml)
known_bug(quick/long-loop sometimes "(?s)^(?!.*BROKEN)(?!.*MISSED (?!fairness[^\n]* was 0\\.8[6-9])).*MISSED fairness"
  ${sim} scenarios/quick/long-loop.toml)
# Only phones may miss, in no more pairs than are printed, and none may play under 96%.
known_bug(nasty/bursty-loss sometimes
  "(?s)^(?!.*BROKEN promise (?!3, starved pair: at [0-9.]+ s, mobile-[^\n]* only 9[67]\\.))(?!.*MISSED).*BROKEN promise 3"
  --least on_time=0.997 ${sim} scenarios/nasty/bursty-loss.toml)
# Only a shrunken line may be overrun, around the restart, and by under 40%. Its camera may be unsteady by under 30%.
known_bug(limits/restart-overrun sometimes
  "(?s)^(?!.*BROKEN promise (?!4, over cap: at 2[0-9]\\.[0-9]+ s, cable0-[^\n]* [1-3]?[0-9]\\.[0-9]+% over|4, unsteady rate[^\n]* cable0-[^\n]* [12]?[0-9]\\.[0-9]+% off))(?!.*MISSED).*BROKEN promise 4"
  ${sim} scenarios/limits/restart-overrun.toml)
# Regions of seven, with all their upload spent on parity.
known_bug(nasty/worldwide sometimes "(?s)^(?!.*(BROKEN promise [12]|over cap)).*BROKEN promise 3"
  --least on_time=0.975 --least rate_kbps=380 --least worst_pair=0.7 ${sim} scenarios/nasty/worldwide.toml)
known_bug(nasty/phone-cameras sometimes "(?s)^(?!.*BROKEN)(?!.*MISSED (?!served_pairs[^\n]* was 0\\.8[89])).*MISSED served_pairs"
  ${sim} scenarios/nasty/phone-cameras.toml)
known_bug(lines/upload-bloated sometimes
  "(?s)^(?!.*(BROKEN promise [123]|over cap|MISSED))(?!.*unsteady rate(?![^\n]*busy-camera-0's target was (2[3-9]|3[0-9])[0-9] )).*unsteady rate"
  ${sim} scenarios/lines/upload-bloated.toml)
known_bug(quick/storm sometimes "(?s)^(?!.*BROKEN)(?!.*MISSED (?!recovery_s[^\n]* was 1\\.[1-3],)).*MISSED recovery_s"
  ${sim} scenarios/quick/storm.toml)
# Only the 2 s after the grace may be short, and none may play under 96%.
known_bug(limits/untold-shrink sometimes
  "(?s)^(?!.*BROKEN promise (?!3, slow recovery: (at 25\\.000 s[^\n]* only 9[67]\\.|and [0-9]+ more)))(?!.*MISSED).*BROKEN promise 3"
  ${sim} scenarios/limits/untold-shrink.toml)
# Only the relay and the viewer whose own lines are full may starve. A camera may fall short by one viewer's share.
string(CONCAT full_lines_starve "(?s)^(?!.*BROKEN promise (?!3, (starved pair: (at [0-9.]+ s, busy-(relay|viewer)-0 |and [0-9]+ more)|"
  "slow recovery: at 45\\.000 s, after a grace, (busy-relay-0 played only (8[7-9]|9[0-7])|[^ ]+ got across only 9[67])\\.)))"
  "(?!.*MISSED (?!on_time[^\n]* was 0\\.997)).*BROKEN promise 3")
known_bug(lines/upload-first sometimes "${full_lines_starve}" --least worst_pair=0.78 --least on_time=0.997
  ${sim} scenarios/lines/upload-first.toml)
# Whatever else these five ask must still hold.
set(disabled $<TARGET_FILE:test_sim> --gtest_also_run_disabled_tests)
known_bug(late-encoder sometimes "(?s)^(?!.*(promise [12]|over cap))(?!.*only [0-8]?[0-9]\\.)(?!.*40s, policed).*(promise [34]|spread)"
  ${disabled} --gtest_filter=Rates.DISABLED_AnEncoderThatIsLate*)
known_bug(shallow-cut sometimes "(?s)^(?!.*: Failure.*: Failure)(?!.*Actual:[^\n]* (3[6-9]|4[0-9])[0-9][., ]).*only contains elements that is < 330"
  ${disabled} --gtest_filter=Rates.DISABLED_WithNoCapsEachNode*)
known_bug(shallow-cut-for-loss sometimes "(?s)^(?!.*: Failure.*: Failure).*actual: 4[56][0-9][0-9][^\n]*\nfull-lossy"
  ${disabled} --gtest_filter=Shortage.DISABLED_TheRateAnswersExtraLoss*)
known_bug(forging-gateway sometimes "(?s)^(?!.*: Failure.*: Failure)(?!.*from 11)(?!.*rate_kbps)(?!.* was (?!0\\.997)).*on_time from 8 to 18 s was"
  ${disabled} --gtest_filter=Forgery.DISABLED_AGatewayThatAlters*)

# Each is shaken so that it misses. All but the first two pass as they stand, and are ordinary tests too.
known_bug(shaken/long-loop sometimes
  "(?s)^(?!.*BROKEN promise [124])(?!.*only [0-8]?[0-9]\\.)(?!.*MISSED (?!fairness[^\n]* was 0\\.8|settle_s[^\n]* was [0-9][.,])).*(BROKEN promise 3|MISSED)"
  env TIDEMESH_SHAKE_US=20 ${sim} scenarios/quick/long-loop.toml)
known_bug(shaken/upload-first sometimes "(?s)^(?!.*BROKEN promise [12]).*(slow recovery|unsteady rate)"
  env TIDEMESH_SHAKE_US=30 ${sim} scenarios/lines/upload-first.toml)
known_bug(shaken/swallowers sometimes "(?s)^(?!.*wrong_or_late).*served_pairs from 11 to 30 s was 0.9"
  env TIDEMESH_SHAKE_US=20 $<TARGET_FILE:test_sim> --gtest_filter=Cheats.ThoseWhoAnswerEverything*)
known_bug(shaken/deaf-encoder sometimes "(?s)^(?!.*played_of_obedient).*abused.targets"
  env TIDEMESH_SHAKE_US=10 $<TARGET_FILE:test_sim> --gtest_filter=Rates.AnApplicationThatIgnoresItsTargetInAShortage*)
