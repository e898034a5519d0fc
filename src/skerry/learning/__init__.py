"""What a site learns, and how. This layer has torch, and no sockets or disks."""
