# A door that hears from every datagram
