known_cpp_bug(moved-with-no-door mesh Moving IsSurvivedWhenNoOpenMemberIsLeft)
known_cpp_bug(door-goes-at-once meeting WaitingBehindFirewalls AlsoIfItGoesASecondAfterTheyCame)
