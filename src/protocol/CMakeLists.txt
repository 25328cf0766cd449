# Its subfolders use only the headers events.h, settings.h and view.h from here.
driftway_library(protocol driftway_protocol_sync)
