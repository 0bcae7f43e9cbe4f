known_bug(shock-75 sometimes "MISSED|BROKEN"
  $<TARGET_FILE:tidemesh-lab> sim scenarios/overload/shock-75.toml --threads 1)
