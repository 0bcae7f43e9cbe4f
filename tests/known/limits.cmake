known_bug(lines/upload sometimes
  "(?s)^(?!.*(BROKEN promise [124]|starved pair|MISSED rate))(?!.*only (?!9[67])[0-9]).*(MISSED on_time from 20 to 45 s was 0.99|slow recovery)"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/lines/upload.toml --threads 1)

# A wrong, misordered, late or unreported frame is never what is expected of these. Nor is a blackout: each has floors,
# which are the usual ones unless it has its own here. They lie well under what it plays. Never lower one.
set(usual_floors on_time=0.85 worst_pair=0.7 rate_kbps=100)
set(floors_limits/drowned-in-parity on_time=0.95 worst_pair=0.93 rate_kbps=400)
set(floors_limits/full-source on_time=0.7 worst_pair=0.3)
set(floors_limits/rationed on_time=0.8 worst_pair=0.5)
set(floors_limits/charge on_time=0.97 worst_pair=0.4)
set(floors_limits/starved on_time=0.7 worst_pair=0.2)  # it was 0.3: see journal/bug-lucky-runs.md
set(floors_limits/new-on-a-trickle on_time=0.85 rate_kbps=100)  # no pair has 300 frames
function(known_breach scenario symptom)
  set(floors ${usual_floors})
  if(DEFINED floors_${scenario})
    set(floors ${floors_${scenario}})
  endif()
  list(TRANSFORM floors PREPEND "--least;")
  known_bug(${scenario} sometimes "(?s)^(?!.*BROKEN promise [12]).*BROKEN promise ${symptom}" ${floors}
    $<TARGET_FILE:tidemesh-lab> sim scenarios/${scenario}.toml ${ARGN})
endfunction()
foreach(scenario full-source rationed charge starved drowned-in-parity)
  known_breach(limits/${scenario} "3, starved" --threads 1)
endforeach()
# See journal/bug-shed-too-soon.md. With some timings one viewer still sheds, and never takes its cameras back.
# With the others the call only starves pairs as limits/rationed does, and that must not be red.
known_bug(shaken/left-shedding sometimes "(?s)^(?!.*BROKEN promise [124]).*BROKEN promise 3, starved" --least on_time=0.95
  env TIDEMESH_SHAKE_US=-5 $<TARGET_FILE:tidemesh-lab> sim scenarios/limits/rationed.toml --threads 1)
# That timing no longer shows it. This one does: its worst pair plays 2%.
known_bug(shaken/left-without-a-camera sometimes "(?s)^(?!.*BROKEN promise [124]).*BROKEN promise 3, starved" --least on_time=0.95
  env TIDEMESH_SHAKE_US=20 $<TARGET_FILE:tidemesh-lab> sim scenarios/limits/rationed.toml --threads 1)
# Its graces end at 14.3 and 15.3 s, so the misses must begin just after the restart.
set(floors_limits/blackout on_time=0.97 worst_pair=0.8 rate_kbps=300)
known_breach(limits/blackout "3, (slow recovery|starved pair): at 1[45]\\." --threads 1)
# See journal/bug-every-folder-lost.md.
known_bug(chaos/24000133 always "(?s)^(?!.*over cap).*on_time 0\\.0000.* 0 could have been late, 0 broke promise 1 or 2, 0 crashed"
  $<TARGET_FILE:tidemesh-lab> chaos --seed 24000133 --count 1 --threads 1 --out ${CMAKE_CURRENT_BINARY_DIR}/chaos)

# At full size, and so only where there are the cores for it.
execute_process(COMMAND nproc OUTPUT_VARIABLE cores OUTPUT_STRIP_TRAILING_WHITESPACE)
if(cores GREATER_EQUAL 16)
  set(full_size $<TARGET_FILE:tidemesh-lab> sim --threads 6)
  # A few pairs may play under 98%, but none under 90%. The relays that are slowed may play down to 80%: see
  # journal/bug-slowed-relay-freezes.md.
  known_bug(slow-tail sometimes
    "(?s)^(?!.*BROKEN promise [124])(?!.*only [0-7]?[0-9]\\.)(?!.*, (?!office-|fibre-)[a-z]+-[0-9]+ [^\n]*only 8[0-9]\\.)(?!.*MISSED (?!worst_receiver_p99_ms)).*MISSED worst_receiver_p99_ms"
    --least worst_pair=0.8 ${full_size} scenarios/slow-tail.toml)
  # One phone may play 97 to 98% of one camera: see journal/bug-lucky-runs.md.
  known_bug(daily-call-waste sometimes
    "(?s)^(?!.*BROKEN.*BROKEN)(?!.*BROKEN (?!promise 3, starved pair: at [0-9.]+ s, mobile-[^\n]* only 97\\.))(?!.*MISSED (?!useless_share [^\n]* was 0\\.0[56])).*MISSED useless_share"
    ${full_size} scenarios/daily-call.toml --seed 9103)
  set_tests_properties(known.slow-tail known.daily-call-waste PROPERTIES PROCESSORS 6)
endif()

known_breach(limits/new-on-a-trickle "4, over cap" --threads 1)
known_bug(limits/jittery-policer sometimes "(?s)^(?!.*BROKEN promise [12])(?!.*[2-9][0-9][0-9]\\.[0-9]+% over).*BROKEN promise 4"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/limits/jittery-policer.toml --threads 1)
# It is red if a line is offered three times its rate.
known_bug(limits/shallow-lines sometimes "(?s)^(?!.*BROKEN promise [12])(?!.*[2-9][0-9][0-9]\\.[0-9]+% over).*BROKEN promise 4"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/limits/shallow-lines.toml --threads 1)
# These too. The second is shaken so that it shows.
set(brief_overrun "(?s)^(?!.*BROKEN promise [12])(?!.*[2-9][0-9][0-9]\\.[0-9]+% over).*BROKEN promise 4, over cap")
set(own_queue $<TARGET_FILE:tidemesh-lab> sim scenarios/limits/own-queue.toml --duration 17 --threads 1)
known_bug(limits/own-queue sometimes ${brief_overrun} ${own_queue})
known_bug(shaken/own-queue sometimes ${brief_overrun} env TIDEMESH_SHAKE_US=10 ${own_queue})
# Its caps leave no room for its cameras, so it breaks promise 3 even on a run that keeps them.
known_bug(limits/quick-restarts sometimes "(?s)^(?!.*BROKEN promise [12]).*BROKEN promise (3|4, over cap)" --least on_time=0.1
  $<TARGET_FILE:tidemesh-lab> sim scenarios/limits/quick-restarts.toml --threads 1)
set(floors_limits/failover-when-full on_time=0.93 rate_kbps=250)  # no pair has 300 frames
known_breach(limits/failover-when-full "3" --threads 1)

# See journal/bug-full-size-misses.md.
known_bug(limits/cold-start always "(?s)^(?!.*BROKEN promise).*MISSED join_s from 0 to 8 s was [01]\\."
  $<TARGET_FILE:tidemesh-lab> sim scenarios/limits/cold-start.toml --threads 1)
# TIDEMESH_QUIET_CORES=1 plays these four, which the simulator does not show; that gain has no figure. It is off because they
# need root and a dozen idle cores. Set it on such a machine. See journal/promises-check.md and journal/bug-faultless-dip.md.
known_bug(thin-bursty sometimes "(?s)^(?!.*(wrong|late|misordered|unreported|exited) [0-9]+ over).*(drift|lag_ms) [0-9.]+ over"
  sh -c "test -n \"$TIDEMESH_QUIET_CORES\" && exec python3 -B promises/outside/check.py \"$0\" thin-bursty || exit 77"
  $<TARGET_FILE:tidemesh>)
known_bug(faultless-dip sometimes "(?s)^(?!.*(wrong|late|misordered|unreported|exited) [0-9]+ over).*worst_pair 9[5-7][0-9.]* under"
  sh -c "test -n \"$TIDEMESH_QUIET_CORES\" && exec python3 -B promises/outside/check.py \"$0\" control || exit 77"
  $<TARGET_FILE:tidemesh>)
# See journal/bug-slow-recovery-one-way.md and journal/bug-list-short-after-a-rush.md.
known_bug(slow-recovery-one-way sometimes "recovery(-pair)?: [0-9]+ of"
  sh -c "test -n \"$TIDEMESH_QUIET_CORES\" && exec python3 -B promises/check.py --program \"$0\" --seed 32102 --judges recovery,recovery-pair || exit 77"
  $<TARGET_FILE:tidemesh>)
known_bug(list-short-after-a-rush sometimes "does not list"
  sh -c "test -n \"$TIDEMESH_QUIET_CORES\" && exec python3 -B promises/check.py --program \"$0\" --seed 32104 --power-cuts --judges members || exit 77"
  $<TARGET_FILE:tidemesh>)

# See journal/bug-needless-overfill.md.
known_bug(limits/deep-bucket-false-cut sometimes "(?s)^(?!.*BROKEN promise [123])(?!.*(2[7-9]|[3-9][0-9]|[0-9][0-9][0-9])[0-9]\\.[0-9]+% over).*BROKEN promise 4, over cap"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/limits/deep-bucket-false-cut.toml --threads 1)
known_bug(limits/crowded-shaped-downlinks always "(?s)^(?!.*BROKEN promise [124]).*BROKEN promise 3" --least on_time=0.9 --least worst_pair=0.6
  $<TARGET_FILE:tidemesh-lab> sim scenarios/limits/crowded-shaped-downlinks.toml --threads 1)
known_bug(chaos/23000153 sometimes "(?s)^(?=.*on_time 0\\.[6-9])(?=.*over cap).* 0 could have been late, 0 broke promise 1 or 2, 0 crashed"
  $<TARGET_FILE:tidemesh-lab> chaos --lines --seed 23000153 --count 1 --threads 1 --out ${CMAKE_CURRENT_BINARY_DIR}/chaos)
known_cpp_bug(shallow-stays-low estimate UplinkCapacity EvenIfThatBufferNeverLetItBeMeasured)
known_cpp_bug(half-lost-one-way estimate UplinkCapacity ALossOfHalfOnTheWayOutAloneCostsOnlyAMoment)
