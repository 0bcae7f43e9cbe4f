# See journal/bug-needless-cuts.md.
known_bug(limits/thin-relays sometimes "(?s)^(?!.*BROKEN promise [124]).*MISSED rate_kbps from 30 to 45 s was 3[0-9][0-9]"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/limits/thin-relays.toml --threads 1)
known_cpp_bug(rush-of-repairs relay BusyRelays CutNothingForAShortQueueOrARushOfRepairsAndLittleWhileRoutesForm)
known_cpp_bug(hopeless-minority control Camera IsNotCutForAMinorityThatEvenItsFloorWouldNotFit)
known_cpp_bug(long-batches daemon Batch StaysDoubledWhileACrowdThinsAndComesBackSoonAfterItHasGone)

# See journal/bug-restless-target.md.
known_cpp_bug(wandering-uplink control OneUplink ALimitThatWandersIsHeldStill)
known_bug(limits/restless sometimes "(?s)^(?!.*BROKEN promise [12]).*BROKEN promise 4, unsteady"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/limits/restless.toml --threads 1)

# See journal/bug-speech-with-no-room.md.
known_cpp_bug(speech-with-no-room sim Shortage SpeechGoesOnWhenThereIsNoRoomForTheCamerasEvenAtTheirFloors)

# See journal/bug-phones-after-a-shortage.md. At full size, and so only where there are the cores for it.
execute_process(COMMAND nproc OUTPUT_VARIABLE cores OUTPUT_STRIP_TRAILING_WHITESPACE)
if(cores GREATER_EQUAL 16)
  known_bug(rate-swing-onset sometimes "(?s)^(?!.*BROKEN promise [124])(?!.*only [0-8]?[0-9]\\.).*slow recovery[^\n]* (mobile|slow)-"
    $<TARGET_FILE:tidemesh-lab> sim scenarios/rate-swing-onset.toml --threads 6)
  set_tests_properties(known.rate-swing-onset PROPERTIES PROCESSORS 6)
endif()

# See journal/bug-cut-as-a-cut-heals.md.
known_bug(limits/cut-heals sometimes "(?s)^(?!.*BROKEN).*MISSED rate_kbps" --least rate_kbps=375
  $<TARGET_FILE:tidemesh-lab> sim scenarios/limits/cut-heals.toml --threads 1)
