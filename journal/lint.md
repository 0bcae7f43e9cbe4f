# Linting only what is new

## The problem

CI ran `tsc` and the sanitizers, and no linter. The 1,300 older source files were to get no pass of their own, so something has to say which files are new, also in a tree without git history.

## The choices

| question | options | chosen |
| --- | --- | --- |
| What is new? | ask git; a mark in each new file; a list of the older ones | The list. Git is absent from a source archive, and a mark can be forgotten. With a list, forgetting makes a file linted. A move under the same name needs no edit, and git's rename detection fills in the rest on request. |
| Which clang-tidy checks? | all of `bugprone-*` and a few more: 10 to 16 s a file; 31 named ones: 1 to 7 s | The named ones. Each check walks the standard library's headers again. One more, on `string_view::data()`, went after its first finding was a correct call of `from_chars`. |
| Warnings as errors? | `-Werror` in the build; clang-tidy's `clang-diagnostic-*` | The second. It costs nothing more, covers only new files, and a user's newer compiler cannot break the build. A warning that only GCC gives is still only printed. |
| Ruff from where? | conda-forge; its makers' WebAssembly build on npm | npm, which the tests need anyway. Debian 12 has neither Ruff nor micromamba. It takes a driver of 25 lines. It and ESLint 9 were run on Node.js 18, which is Debian's version. |

The rules were tried on the older code first, to see which would fight its style. ESLint's gave 5 findings in 147 files.
Ruff's gave 147 for three habits of the checkers (named lambdas, closures called inside their loop, exit codes read by hand), and those rules are off.

`lint/lint_test.py` plants one mistake for each linter.
