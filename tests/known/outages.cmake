known_cpp_bug(open-without-witnesses mesh Reaches ComeRightEvenForThoseWhoAreLinkedToEverybody)
known_bug(outages/bucket-relapse sometimes "MISSED rate_kbps" $<TARGET_FILE:tidemesh-lab> sim scenarios/outages/bucket-relapse.toml --threads 1)
known_bug(slow-viewer sometimes "BROKEN promise 3, starved pair[^\n]* slow-"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/outages/slow-viewer.toml --seed 11 --threads 1)
