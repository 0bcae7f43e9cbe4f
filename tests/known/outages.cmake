known_bug(outages/starved-bucket sometimes "(?s)^(?!.*BROKEN promise [124]).*starved pair[^\n]* one-0 began"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/outages/starved-bucket.toml --threads 1)
known_bug(outages/bucket-stays-short sometimes "(?s)^(?!.*BROKEN promise [123]).*over cap: at 5"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/outages/bucket-stays-short.toml --threads 1)
known_bug(outages/bucket-long-dip sometimes "(?s)^(?!.*(BROKEN promise [12]|over cap)).*MISSED rate_kbps"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/outages/bucket-long-dip.toml --threads 1)
# Only phones may miss. Whoever else does has been slow to get in.
known_bug(outages/thin-host sometimes "(?s)^(?!.*BROKEN promise [124])(?!.* s, (host|seen|plain|thin)[^ ]* began).*starved pair[^\n]* phone-"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/outages/thin-host.toml --seed 3 --threads 1)
