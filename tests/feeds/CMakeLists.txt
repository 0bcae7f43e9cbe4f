foreach(story Ivf Vp8AndOpus Thumbnail H264 OddSenders Gstreamer BadInput Readme)
  add_test(NAME feeds.${story} COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/feeds_test.py ${story})
  set_tests_properties(feeds.${story} PROPERTIES ENVIRONMENT TIDEMESH_BUILD=${CMAKE_BINARY_DIR})
endforeach()
