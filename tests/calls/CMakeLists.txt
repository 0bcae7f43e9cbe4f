function(call_test scenario threads)
  add_test(NAME call.${scenario}
    COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/call_test.py $<TARGET_FILE:tidemesh-lab> ${scenario} ${threads})
  set_tests_properties(call.${scenario} PROPERTIES LABELS optimised-only SKIP_RETURN_CODE 77 PROCESSORS ${threads})
endfunction()

set(folder ${CMAKE_SOURCE_DIR}/scenarios)
file(GLOB scenarios RELATIVE ${folder} CONFIGURE_DEPENDS ${folder}/quick/*.toml ${folder}/nasty/*.toml)
list(TRANSFORM scenarios REPLACE "\\.toml$" "")
foreach(scenario small-call cameras-together narrow-crossing short-downlinks lines/mtu lines/office ${scenarios})
  call_test(${scenario} 1)
endforeach()

cmake_host_system_information(RESULT cores QUERY NUMBER_OF_LOGICAL_CORES)
if(cores GREATER_EQUAL 16)
  call_test(daily-call 16)
endif()
