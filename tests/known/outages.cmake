known_bug(lines/cold always "played only 0.00%" $<TARGET_FILE:tidemesh-lab> sim scenarios/lines/cold.toml --threads 1)
