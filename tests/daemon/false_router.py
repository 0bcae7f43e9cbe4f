"""A device on the LAN that answers every UPnP search, and says that the outside address is 11.6.6.6."""
import http.server
import socket
import sys
import threading

IP = sys.argv[1]
SERVICE = "urn:schemas-upnp-org:service:WANIPConnection:1"
DESCRIPTION = f"""<root><device><serviceList>
<service><serviceType>urn:schemas-upnp-org:service:WANCommonInterfaceConfig:1</serviceType><controlURL>/c</controlURL></service>
<service><serviceType>{SERVICE}</serviceType><controlURL>/c</controlURL></service></serviceList></device></root>"""
REPLY = """<r><NewConnectionStatus>Connected</NewConnectionStatus><NewUptime>1</NewUptime>
<NewExternalIPAddress>11.6.6.6</NewExternalIPAddress></r>"""


class Handler(http.server.BaseHTTPRequestHandler):
    def say(self, text):
        self.send_response(200)
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())

    def do_GET(self):
        self.say(DESCRIPTION)

    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.say(REPLY)


http.server.HTTPServer.server_bind = http.server.socketserver.TCPServer.server_bind  # looks up no name
threading.Thread(target=http.server.HTTPServer((IP, 5000), Handler).serve_forever, daemon=True).start()
searches = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
searches.bind(("", 1900))
searches.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, socket.inet_aton("239.255.255.250") + socket.inet_aton(IP))
print("ready", flush=True)
while True:
    _, searcher = searches.recvfrom(2000)
    print("asked", flush=True)
    searches.sendto(f"HTTP/1.1 200 OK\r\nST: {SERVICE}\r\nUSN: uuid:1\r\nLOCATION: http://{IP}:5000/d.xml\r\n\r\n".encode(), searcher)
