# Seeds in which the record is still wrong.
known_bug(corrected-order-takes-a-ballot always "FAILED +. Seeds/DrawnPast"
  env TIDEMESH_DRAWN_SEEDS=1094,1 $<TARGET_FILE:test_meeting> --gtest_filter=Seeds/DrawnPast.*)
