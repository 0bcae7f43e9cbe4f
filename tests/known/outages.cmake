known_bug(outages/bucket-relapse sometimes "MISSED rate_kbps" $<TARGET_FILE:tidemesh-lab> sim scenarios/outages/bucket-relapse.toml --threads 1)
known_bug(slow-viewer sometimes "BROKEN promise 3, starved pair[^\n]* slow-"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/outages/slow-viewer.toml --seed 11 --threads 1)
known_bug(outages/middling-dip sometimes "(?s)^(?!.*BROKEN promise [124]).*starved pair[^\n]* viewer-0 began"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/outages/middling-dip.toml --threads 1)
known_bug(outages/starved-bucket sometimes "BROKEN promise 4, over cap"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/outages/starved-bucket.toml --threads 1)
# Only phones may miss. Whoever else does has been slow to get in.
known_bug(outages/thin-host sometimes "(?s)^(?!.*BROKEN promise [124])(?!.* s, (host|seen|plain|thin)[^ ]* began).*starved pair[^\n]* phone-"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/outages/thin-host.toml --seed 3 --threads 1)
