# Noise suppression and background blur. Their libraries come from npm, and are built into the program as files that
# a page fetches only when one is turned on.
find_program(NPM npm REQUIRED)
find_program(NODE node REQUIRED)
set(effects ${CMAKE_CURRENT_BINARY_DIR}/effects)
set(listing ${CMAKE_CURRENT_LIST_DIR}/package.json ${CMAKE_CURRENT_LIST_DIR}/package-lock.json)
file(MAKE_DIRECTORY ${effects})

add_custom_command(
  OUTPUT ${effects}/node_modules/.package-lock.json
  COMMAND ${CMAKE_COMMAND} -E copy ${listing} ${effects}
  COMMAND ${NPM} ci --prefer-offline --ignore-scripts --no-audit --no-fund --loglevel=error
  DEPENDS ${listing}
  WORKING_DIRECTORY ${effects}
  COMMENT "Installing the libraries of the page's effects"
  VERBATIM)

add_custom_command(
  OUTPUT ${effects}/ids.json ${effects}/quiet.js ${effects}/blur.js ${effects}/effect_files.cpp
  COMMAND ${CMAKE_COMMAND} -E copy
          ${effects}/node_modules/@sapphi-red/web-noise-suppressor/dist/gtcrn/workletProcessor.js ${effects}/quiet.js
  # It is CommonJS, in a package that says otherwise.
  COMMAND ${CMAKE_COMMAND} -E copy
          ${effects}/node_modules/@litertjs/core/wasm/litert_wasm_compat_internal.js ${effects}/runtime.cjs
  COMMAND ${ESBUILD} src/effects/blur_worker.ts --bundle --minify --target=es2022 --log-level=error --outfile=${effects}/blur.js
          --alias:litert-runtime=${effects}/runtime.cjs
          --alias:litert=${effects}/node_modules/@litertjs/core/dist/index.js --external:node:*
  COMMAND ${NODE} effects/pack.js ${effects}
  COMMAND ${CMAKE_COMMAND} -DFOLDER=${effects}/packed -DFUNCTION=effect_file -DOUTPUT=${effects}/effect_files.cpp -P embed.cmake
  DEPENDS ${effects}/node_modules/.package-lock.json src/effects/blur_worker.ts effects/pack.js embed.cmake
  WORKING_DIRECTORY ${CMAKE_CURRENT_SOURCE_DIR}
  COMMENT "Packing the page's effects"
  VERBATIM)
