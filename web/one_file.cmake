# cmake -DBUILT=folder -DOUTPUT=guest.html -P one_file.cmake: the guests' page, with all that it needs inside it.
file(READ static/index.html page)
file(READ static/logo.svg logo)
foreach(name page.css guest.js sound.js speech.js screen.js decoder.js)
  file(READ ${BUILT}/${name} ${name})
endforeach()
string(REPLACE "\"" "'" logo "${logo}")
string(REPLACE "#" "%23" logo "${logo}")
string(REPLACE "\"logo.svg\"" "\"data:image/svg+xml,${logo}\"" page "${page}")
# It fetches nothing from anywhere, and opens WebSockets only to the web doors of its link.
set(policy "default-src 'none'; script-src 'unsafe-inline' 'wasm-unsafe-eval' data:; style-src 'unsafe-inline'; img-src data: blob:; connect-src wss:")
string(REPLACE "<link rel=\"stylesheet\" href=\"page.css\" />" "<style>\n${page.css}</style>" page "${page}")
string(REPLACE "<title>" "<meta http-equiv=\"Content-Security-Policy\" content=\"${policy}\" />
    <meta name=\"referrer\" content=\"no-referrer\" />\n    <title>" page "${page}")
string(REPLACE "<script type=\"module\" src=\"page.js\"></script>" "<script type=\"text/plain\" id=\"sound.js\">
${sound.js}</script>\n<script type=\"text/plain\" id=\"screen.js\">\n${screen.js}</script>
<script type=\"text/plain\" id=\"speech.js\">\n${speech.js}</script>
<script type=\"text/plain\" id=\"decoder.js\">\n${decoder.js}</script>
<script type=\"module\">\n${guest.js}</script>" page "${page}")
file(WRITE ${OUTPUT} "${page}")
