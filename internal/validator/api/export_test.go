package api

// ServeUpTo is Serve with another limit on requests.
var ServeUpTo = serveUpTo
