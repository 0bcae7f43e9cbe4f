# It needs the linters, which ./dev lint and ./dev test install.
add_test(NAME tools.lint COMMAND python3 -B ${CMAKE_CURRENT_SOURCE_DIR}/lint_test.py)
