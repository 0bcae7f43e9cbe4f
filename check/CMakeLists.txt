# It judges made-up records, so it starts no node and waits for no clock.
add_test(NAME tools.promises_judges COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/check.py --self-test)
