foreach(story SmallCall Starved Accidents Guests SlewedClocks Interrupted NodeDies BadInput SeveralHosts)
  add_test(NAME run.${story} COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/run_test.py ${story})
  set_tests_properties(run.${story} PROPERTIES
    SKIP_RETURN_CODE 77 ENVIRONMENT TIDEMESH_BUILD=${CMAKE_BINARY_DIR})
endforeach()
# Other tests must not make the host too slow for their timing to count: see tests/order/run.
set_tests_properties(run.SmallCall run.Accidents run.Guests PROPERTIES LABELS timed PROCESSORS 10)
set_tests_properties(run.SeveralHosts PROPERTIES COST 100)
