find_package(benchmark REQUIRED)

function(tidemesh_bench name)
  add_executable(bench_${name} ${name}.cpp)
  set_target_properties(bench_${name} PROPERTIES RUNTIME_OUTPUT_DIRECTORY ${CMAKE_CURRENT_BINARY_DIR})
  target_link_libraries(bench_${name} PRIVATE ${ARGN})
endfunction()

tidemesh_bench(frame_path tm_coding tm_wire tm_playout benchmark::benchmark_main)
tidemesh_bench(generation_size tm_coding tm_scenario)
tidemesh_bench(soak tm_sim)
tidemesh_bench(record_in_a_call tm_sim tm_judge)
tidemesh_bench(tallies_in_a_call tm_sim tm_judge)
tidemesh_bench(crowd tm_daemon)
tidemesh_bench(past_calls tm_daemon)

add_executable(watch_overview EXCLUDE_FROM_ALL overview/watch.cpp)
target_link_libraries(watch_overview PRIVATE tm_sim tm_judge)
