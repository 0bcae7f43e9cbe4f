known_cpp_bug(nat-by-host mesh Reaches ComeRightBehindANatThatFiltersOnlyByHost)
known_cpp_bug(moved-with-no-door mesh Moving IsSurvivedWhenNoOpenMemberIsLeft)
known_cpp_bug(door-goes-at-once meeting WaitingBehindFirewalls AlsoIfItGoesASecondAfterTheyCame)
