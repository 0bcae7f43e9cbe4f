known_bug(lines/upload sometimes "MISSED on_time from 20 to 45 s was 0.99[0-9]+,[^\n]*\nEvery promise held"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/lines/upload.toml --threads 1)
known_cpp_bug(sliding-limit control Camera IsStillWithinTenSecondsThoughItsPriceKeepsSliding)
known_cpp_bug(wandering-limit control Camera AtRestIgnoresAPriceThatWandersOrLeapsForAMoment)
known_cpp_bug(slow-undoing control Camera FollowsAnUndoingWithinASecond)
known_cpp_bug(low-start control StartingRate IsTheCeilingWithOneAndAHalfTimesTheUpload)

# A wrong, misordered, late or unreported frame is never what is expected of these.
function(known_breach scenario symptom)
  known_bug(${scenario} sometimes "(?s)^(?!.*BROKEN promise [12]).*BROKEN promise ${symptom}"
    $<TARGET_FILE:tidemesh-lab> sim scenarios/${scenario}.toml ${ARGN})
endfunction()
known_breach(limits/untold-overrun "4, over cap" --seed 2 --threads 1)
known_breach(limits/restart-overrun "4, over cap" --threads 1)
known_breach(limits/bucket "4, over cap" --threads 1)
known_breach(limits/stays-low "[34]" --threads 1)
known_breach(limits/untold-shrink "4, unsteady" --threads 1)
foreach(scenario full-source rationed charge starved)
  known_breach(limits/${scenario} "3, starved" --threads 1)
endforeach()
